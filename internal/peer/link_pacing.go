package peer

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"golang.org/x/sys/unix"

	"plenum/internal/ctxtime"
	"plenum/internal/scheduler"
)

// runLinkPacer paces the socket while its node has tile reads, until ctx ends. An error of the kernel only costs latency.
func (s *socket) runLinkPacer(ctx context.Context, nodeScheduler *scheduler.Scheduler) {
	var pacer scheduler.LinkPacer
	var last scheduler.LinkSample
	for rate := math.Inf(1); s.raw != nil; {
		interval, nextRate := heartbeatInterval, math.Inf(1)
		if !nodeScheduler.HasReads() {
			pacer = scheduler.LinkPacer{}
		} else if sample, err := s.sampleLink(); err == nil {
			if sample.HasUnsentBytes || sample.DeliveredBytes-last.DeliveredBytes >= minPacedBytes {
				interval = scheduler.LinkSampleInterval
			}
			nextRate, last = pacer.Update(sample), sample
		}
		s.burstBytes.Store(pacer.GetBurstBytes())
		if nextRate != rate {
			rate = nextRate
			s.setPacingRate(rate)
		}
		if ctxtime.Sleep(ctx, interval) != nil {
			return
		}
	}
}

// minPacedBytes exceeds what heartbeats and comparisons of equal digests send between two samples.
const minPacedBytes = 8 << 10

func (s *socket) sampleLink() (sample scheduler.LinkSample, err error) {
	var info *unix.TCPInfo
	if controlError := s.raw.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	}); controlError != nil {
		return sample, controlError
	} else if err != nil {
		return sample, err
	}
	return scheduler.LinkSample{
		Time: time.Now(), DeliveredBytes: info.Bytes_acked, RetransmittedPackets: uint64(info.Total_retrans), HasUnsentBytes: info.Notsent_bytes > 0,
		BusyTime: time.Duration(info.Busy_time) * time.Microsecond, ReceiverLimitedTime: time.Duration(info.Rwnd_limited) * time.Microsecond,
		SegmentBytes: uint64(info.Snd_mss),
		RoundTrip:    time.Duration(info.Rtt) * time.Microsecond, MinRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
	}, nil
}

// setPacingRate takes bytes per second. The kernel reads the highest 32-bit value as no limit.
func (s *socket) setPacingRate(rate float64) {
	_ = s.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, int(uint32(min(rate, math.MaxUint32))))
	})
}

// writeInBursts writes buffers in records of burstBytes, which the kernel does not join. On a short path it would otherwise
// pace in bursts of 64 KiB, whatever the rate.
func (s *socket) writeInBursts(buffers ...[]byte) (err error) {
	rawError := s.raw.Write(func(descriptor uintptr) (done bool) {
		for len(buffers) > 0 {
			if len(buffers[0]) == 0 {
				buffers = buffers[1:]
				continue
			}
			burst := buffers[0][:min(int64(len(buffers[0])), cmp.Or(s.burstBytes.Load(), math.MaxInt64))]
			size, sendError := unix.SendmsgN(int(descriptor), burst, nil, nil, unix.MSG_EOR|unix.MSG_NOSIGNAL)
			switch {
			case errors.Is(sendError, unix.EAGAIN):
				return false
			case sendError == nil:
				buffers[0] = buffers[0][size:]
			case !errors.Is(sendError, unix.EINTR):
				err = sendError
				return true
			}
		}
		return true
	})
	return cmp.Or(rawError, err)
}
