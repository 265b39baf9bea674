#!/usr/bin/env bash
source "$(dirname "$0")/variants.sh"
O=../start/plenum C=../candidate/plenum
if [[ $PWD == */start ]]; then
  [ -e /var/tmp/touched ] || touch_memory 40; touch /var/tmp/touched
  export PLENUM_KNOB_SUMS=1; PERF=1
  echo tmpfs; measure $O base; measure $C; measure $C RAW=1; measure $C RAW=2; measure $C THP=1;  measure $C THP=1 RAW=2
  DIR=/var/tmp; echo ext4; measure $O base; measure $C; measure $C THP=1 ZC=1; measure $C THP=1 ZC=1 RAW=1
else
  DIR=/var/tmp IO=1 N=1 CONN=96; echo one; measure $C; measure $C FULL=64; measure $C FULL=64 MIRROR=4; measure $C FULL=64 THP=1 ZC=1
  N=7 CONN=64 F="--sizes 16KiB"; echo 16KiB; measure $O base; measure $C FULL=64; measure $C FULL=64 MIRROR=2; measure $C FULL=64 MIRROR=4; measure $C FULL=32 MIRROR=4 RAW=1
  DIR=/dev/shm IO= CONN=512 F="--sizes 4KiB" SC=0-15; echo 4KiB; measure $C; measure $C FULL=64; measure $C RAW=1
fi
