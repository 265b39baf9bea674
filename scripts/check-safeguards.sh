#!/usr/bin/env bash
# Removes each safeguard in turn from a copy of its source file, and requires that a
# test then fails. The checkout is not changed.
#
# Usage: scripts/check-safeguards.sh [--compile-only] [SAFEGUARD...]
# --compile-only runs no test, and requires only that each patch applies and compiles.
# SEEDS sets the number of simulation seeds for each safeguard (default 60). With
# SEEDS=0 the simulation runs, with 60 seeds, only if no other test has failed.
# TESTS restricts the scripted tests and the simulation to those that match it, as go test -run does.
# JOBS sets how many safeguards are checked at once (default: one for 8 cores).
set -euo pipefail
cd "$(dirname "$0")/.."

runs_tests=true
if [[ ${1:-} == --compile-only ]]; then
	runs_tests=false
	shift
fi
selected=("$@")
checked=()
seed_count=${SEEDS:-60}
job_count=${JOBS:-$((($(nproc) + 7) / 8))}
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# The cases of TestDamagedFile among which one must fail without a safeguard.
declare -A sweep_patterns=(
	["index-checks"]='index:MANIFEST.*,flip,.*,restart'
	["old-body-disk-file-number"]='^disk-.,revert'
	["old-body-disk-blobs-at-mount"]='^disk-.,revert'
)

# count_sweep_failures PATTERN [GO_TEST_FLAG...] prints how many of those cases fail.
count_sweep_failures() {
	go test "${@:2}" ./test/damage -run "TestDamagedFile/$1" -cases 0 2>&1 | grep -c 'FAIL: TestDamagedFile/' || true
}

# run_suites DIRECTORY [GO_TEST_FLAG...] writes the output of all tests to DIRECTORY/output.
run_suites() {
	local output=$1/output
	shift
	if go test "$@" -timeout 20m -run "${TESTS:-.}" ./test/interleaving ./internal/{store,quorum,register,recovery,repair} >"$output" 2>&1 || ((seed_count > 0)); then
		go test "$@" ./test/simulation -run "${TESTS:-Seeds}" -seeds $((seed_count > 0 ? seed_count : 60)) >>"$output" 2>&1 || true
	fi
}

# remove_safeguard NAME [FILE OLD NEW]... prints which tests fail with each text OLD, which
# must occur exactly once in its FILE, replaced by NEW.
remove_safeguard() {
	local name=$1 directory=$work_directory/$1 file old new source replacements='' failed_tests failed_seeds
	echo "$name"
	mkdir "$directory"
	shift
	while (($# > 0)); do
		file=$1 old=$2 new=$3 source=$(cat "$1" || true)
		if [[ $source != *"$old"* || $source == *"$old"*"$old"* ]]; then
			echo "  PROBLEM: expected exactly one occurrence in $file of: $old"
			return
		fi
		printf '%s\n' "${source%%"$old"*}$new${source#*"$old"}" >"$directory/patched-$#.go"
		replacements+=${replacements:+, }"\"$file\": \"$directory/patched-$#.go\""
		shift 3
	done
	echo "{\"Replace\": {$replacements}}" >"$directory/overlay.json"
	if ! go build -overlay "$directory/overlay.json" "./$(dirname "$file")"; then
		echo "  PROBLEM: the patched $file does not compile"
		return
	fi
	$runs_tests || return 0
	local pattern=${sweep_patterns[$name]:-} failed_case_count
	if [[ -n $pattern ]]; then
		failed_case_count=$(count_sweep_failures "$pattern" -overlay "$directory/overlay.json" -vet off)
		echo "  failed cases of the damage sweep: $failed_case_count"
		if ((failed_case_count == 0 || $(count_sweep_failures "$pattern") > 0)); then
			echo "  PROBLEM: the damage sweep must fail without the safeguard, and pass with it"
		fi
	fi
	# The S3 server has the node's side of the gateway protocol, and the other suites do not run it.
	if [[ $name == gateway-* ]]; then
		go test -overlay "$directory/overlay.json" -vet off ./internal/s3 -run 'Release|Hand(ed)?[Oo]ff|Resume' >"$directory/output" 2>&1 || true
	elif [[ $name == router-* ]]; then
		go test -overlay "$directory/overlay.json" -vet off ./internal/gateway >"$directory/output" 2>&1 || true
	elif [[ $name == backup-* ]]; then
		go test -overlay "$directory/overlay.json" -vet off ./internal/backup/follower >"$directory/output" 2>&1 || true
		go test -overlay "$directory/overlay.json" -vet off ./test/simulation -run '(Backup|Versioning)Seeds' \
			-seeds $((seed_count > 0 ? seed_count : 60)) >>"$directory/output" 2>&1 || true
	elif [[ $name == s3-* ]]; then
		go test -overlay "$directory/overlay.json" -vet off ./internal/{catalog,s3} -run 'Share|Earlier|Date|Damaged|SlowUpload|Guarded|PreviousRelease' \
			>"$directory/output" 2>&1 || true
	else
		run_suites "$directory" -overlay "$directory/overlay.json" -vet off
	fi
	failed_tests=$(sed -n '/Test[A-Za-z]*Seeds/d; s/^--- FAIL: \(Test[A-Za-z]*\) .*/    \1/p' "$directory/output")
	failed_seeds=$(sed -n 's|^ *--- FAIL: Test[A-Za-z]*Seeds/\([0-9]*\) .*|\1|p' "$directory/output" | sort -n | xargs)
	echo "  failed tests: $(wc -w <<<"$failed_tests")${failed_tests:+$'\n'$failed_tests}"
	echo "  failed seeds: $(wc -w <<<"$failed_seeds")${failed_seeds:+ ($failed_seeds)}"
	if [[ -z $failed_tests$failed_seeds ]]; then
		echo "  PROBLEM: no test failed"
	fi
}

# check_safeguard starts remove_safeguard in the background, if that one is selected.
check_safeguard() {
	if ((${#selected[@]} > 0)) && [[ " ${selected[*]} " != *" $1 "* ]]; then
		return
	fi
	while (($(jobs -pr | wc -l) >= job_count)); do
		wait -n
	done
	checked+=("$work_directory/$1.report")
	remove_safeguard "$@" >"$work_directory/$1.report" 2>&1 &
}

if $runs_tests; then
	run_suites "$work_directory"
	if grep -q '^FAIL' "$work_directory/output"; then
		cat "$work_directory/output"
		echo "a test fails with every safeguard in place" >&2
		exit 1
	fi
fi

# The order of writes
check_safeguard proposed-floor internal/register/promises.go \
	'version.Less(slot.proposed) ||' 'false ||'
check_safeguard second-proposal internal/quorum/write.go \
	'values, _, err = w.propose(ctx, keys)' 'for i := range w.operations { w.operations[i].Proposal.Version = c.stampVersions(1) }'
check_safeguard mark-at-start internal/store/promise.go \
	$'maxPromiseSlots))\n\ts.raisePromises(bound)' 'maxPromiseSlots))'
check_safeguard durable-mark internal/store/promise.go \
	'if proposal.Version.Time >= s.votingState.Load().ProposalBound {' 'if false {'
check_safeguard clock-floor internal/quorum/round.go \
	'q.proposals[position].Version.Time <= clockFloor' 'false'
check_safeguard client-check internal/quorum/write.go \
	'p.IsDisconnected != nil && p.clientCheck.RunShared(p.IsDisconnected)' 'false'

# Release, handoff and resume
check_safeguard gateway-release internal/s3/transport/release.go \
	'&& c.receiveRelease(mayWait)' ''
check_safeguard gateway-late-release internal/s3/release.go \
	'time.Since(start) >= gatewayprotocol.MaxReleaseDelay' 'start.IsZero()'
check_safeguard gateway-token-binding internal/s3/token.go \
	'x.request.Target, x.Headers.Get("authorization")}' '}'
check_safeguard gateway-handoff-generation internal/catalog/handoff.go \
	'previous.generation != w.bucket.generation' 'false'
check_safeguard gateway-resume-version internal/s3/resume.go \
	'x.caller.ContentVersion != r.version' 'false'
check_safeguard router-client-probe internal/gateway/attempt.go \
	'if x.request.IsDisconnected(' 'if false && x.request.IsDisconnected('
check_safeguard router-final-write internal/gateway/failover.go \
	'x.write.MayResend() && ' ''
check_safeguard router-handoff-token internal/gateway/attempt.go \
	'x.write.BeginAttempt(); token != ""' 'x.write.BeginAttempt(); false'
check_safeguard router-client-error internal/gateway/exchange.go \
	'!x.write.MayForward(x.head.status)' 'false'
check_safeguard router-whole-body internal/gateway/failover.go \
	' && !x.upload.isPartlyDiscarded' ''
check_safeguard router-resume-length internal/gateway/download.go \
	' && x.head.contentLength == d.unreadBytes' ''
check_safeguard handoff-release internal/quorum/operation.go \
	'Origin: o.origin}); err != nil' 'Origin: o.origin}); err != nil && false'
check_safeguard handoff internal/quorum/handoff.go \
	'!w.Previous.First.IsZero()' 'false'
check_safeguard handoff-first-version internal/quorum/handoff.go \
	'o.AdoptSent(w.Previous.First,' 'o.AdoptSent(w.Previous.Last,'
check_safeguard handoff-epoch internal/quorum/handoff.go \
	'o.origin = w.Previous.Origin' ''
check_safeguard resend-after-purge internal/register/operation.go \
	'needsWrite && isBaseUnverified' 'needsWrite && isBaseUnverified && false'

# Promises and votes
check_safeguard promise internal/register/promises.go \
	'!write.Version.Less(slot.getPromise(keyHash)) &&' ''
check_safeguard evicted-promise internal/register/promises.go \
	's.sharedPromise.Max(s.ownerPromise)' 's.sharedPromise'
check_safeguard promise-after-restart internal/register/promises.go \
	' && write.Version.Time >= p.minimum.Load()' ''
check_safeguard prepare-waits internal/store/promise.go \
	'group.number == lastGroup' 'group.number < lastGroup'
check_safeguard above-base internal/register/operation.go \
	'o.Proposal.Version.Less(observed.Highest)' 'false'
check_safeguard superseded-vote internal/register/promises.go \
	'return isAllowed ||' 'return isAllowed || version.Less(current.Version) ||'
check_safeguard tentative-flag internal/store/apply.go \
	'Tentative: !isVote' 'Tentative: false'
check_safeguard proof internal/pull/proof.go \
	'item.Committed = p.isProven(index)' 'item.Committed = index >= 0'

# Answers and retries
check_safeguard write-back internal/quorum/read.go \
	'return c.writeBackAll(ctx, uncommitted)' 'return nil'
check_safeguard provisional internal/quorum/provisional.go \
	'!value.Provisional || value.certainty == register.Committed' 'true'
check_safeguard provisional-write-back internal/quorum/provisional.go \
	'Provisional: v.Provisional' ''
check_safeguard provisional-collection internal/repair/collect_votes.go \
	', Provisional: entry.Provisional' ''
check_safeguard provisional-listing internal/quorum/merge.go \
	'&& !t.Winner.Provisional' ''
check_safeguard commit-before-refusal internal/register/operation.go \
	'canAnswer && observed.IsCommitted' 'canAnswer && (observed.IsCommitted || o.Kind != Read)'
check_safeguard lineage internal/record/lineage.go \
	'new(r.GetLineage())' 'nil'
check_safeguard key-lock internal/quorum/conditional.go \
	'semaphore.NewWeighted(1)' 'semaphore.NewWeighted(1000)'
check_safeguard last-sent internal/quorum/conditional.go \
	'o.Proposal.Version.Time <= locks.getLastSent(item.Key)' 'false'
check_safeguard plain-once internal/register/operation.go \
	'lineage.Root.Less(o.firstSent), nil' 'true, nil'
check_safeguard skipped-write internal/register/operation.go \
	'lineage.Root.Less(o.firstSent), nil' 'current.Version.Less(o.firstSent), nil'
check_safeguard applied internal/register/operation.go \
	'!lineage.GetApplied(o.firstSent.Member()).Less(o.firstSent)' 'false'
check_safeguard unknown-outcome internal/register/operation.go \
	'o.firstSent.Less(lineage.Root)' 'false'
check_safeguard above-own-write internal/register/operation.go \
	'!observed.Current.Version.Less(o.lastSent)' 'true'
check_safeguard conflict-unsent internal/quorum/operation.go \
	'o.Kind == register.Conditional && !o.WasSent()' 'o.Kind == register.Conditional'
check_safeguard backoff internal/register/operation.go \
	$'o.retryCount++\n' $'o.retryCount, backoffLimit = retriesPerPrepare, 1\n'
check_safeguard expiry-condition internal/quorum/batch_delete.go \
	'!current.IsLive() || current.GetWriteVersion() != writeVersion' 'writeVersion.IsZero()'

# Tombstone collection
check_safeguard epoch-check internal/store/promise.go \
	'origin.Epoch.Less(minimum)' 'false'
check_safeguard query-fence internal/store/read.go \
	'if err != nil || len(request.Proposals) == 0 {' 'if true {'
check_safeguard collect-votes internal/repair/collect_votes.go \
	'proven.Items[index].Committed = configuration.IsMajority(votes)' 'proven.Items[index].Committed, isRepeated = true, true'
check_safeguard purge-check internal/quorum/writeback.go \
	'if value.mayBePurged {' 'if false {'

# Disks and recovery
check_safeguard fsync internal/store/commitlog/log.go \
	'l.file.SyncData()' 'error(nil)'
check_safeguard mirror-history internal/store/commitlog/mirror_restore.go \
	'end.Advance(m.Frame).History == expectedHistory' 'true'
check_safeguard abandoned-blob-change internal/store/blobs/directories.go \
	'!d.isOnBodyDisk() || !s.hasPendingChange(d, id)' 'true'
check_safeguard hung-disk-lock internal/store/bodies/mount.go \
	'r.calls.runAfterChanges(func() { closeLock(lock) })' 'closeLock(lock)'
check_safeguard old-body-disk-file-number internal/store/bodies/writer.go \
	'max(d.lastSequence, s.sequenceFloor)' 'd.lastSequence'
check_safeguard old-body-disk-files-at-start internal/store/bodies/mount.go \
	'err = s.checkFilesBeforeMount(d, r.path, options.recordProgress)' ''
check_safeguard old-body-disk-blobs-at-start internal/store/blobs/generation.go \
	'mountCount, err = s.CheckFiles(s.lifecycle.Context()); err != nil' 's.bodies.AcceptBlobs(s.bodies.GetMountCount()); false'
check_safeguard old-body-disk-blobs-at-mount internal/store/bodies/mount.go \
	's.setBlobsUncheckedLocked(d, !s.options.IsReadOnly)' ''
check_safeguard index-proof internal/store/replay.go \
	'return indexed, s.proveIndex(indexed)' 'return indexed, nil'
# Either check finds a damaged manifest, so the damage sweep needs both removed.
check_safeguard index-checks internal/store/replay.go \
	'return indexed, s.proveIndex(indexed)' 'return indexed, nil' internal/store/keyindex/proof.go \
	'table.LargestSeqNum >= nextSequenceNumber' 'false'
check_safeguard rewrite-unsynced internal/store/datadir/directory.go \
	'd.options.IsReadOnly || start >= end' 'true'
check_safeguard recovery-gate internal/recovery/attempt.go \
	'case v.IsCover(a.selectSynced(v, DiskVoting) & donors):' 'case true:'
check_safeguard stale-drop internal/repair/stale.go \
	'r.local.Drop(unheld)' 'r.local.Drop(nil)'
check_safeguard witness internal/store/membership.go \
	'm.voting, m.reason = reason == "", reason' 'm.voting, m.reason = reason == "" || position.Commit > 0, reason'
check_safeguard incarnation-check internal/cluster/replies.go \
	'r.incarnations[member] < r.Known[member]' 'false'
check_safeguard ascending-pass internal/repair/recovery.go \
	'Certifying: true' 'Certifying: false'
check_safeguard covered-changes internal/pull/changes.go \
	'append(missing, pageMissing...)' 'append(missing, pageMissing[:0]...)'
check_safeguard covered-history internal/store/covered.go \
	'position.History != end.History' 'false'
check_safeguard covered-damage internal/repair/covered.go \
	'|| donor.HasSkippedDamage()' ''
check_safeguard covered-loss internal/store/covered.go \
	't.state.Covered, t.store.committer.lastUncoveringCommit =' '_, _ ='
check_safeguard unseen-rollback internal/replica/loss.go \
	'const unseenRollbackCount = 1' 'const unseenRollbackCount = 0'
check_safeguard suspect-mark internal/pull/session.go \
	'p.target.MarkSuspect(writes)' 'nil'
check_safeguard donor-mark internal/repair/recovery.go \
	'MergeProposalBound(completion.ProposalBound)' 'MergeProposalBound(0)'
check_safeguard old-votes internal/repair/recovery.go \
	'if completion.NeedsProof {' 'if false {'
check_safeguard announce-checkpoint internal/repair/recovery.go \
	'c.announceCheckpoint(ctx, view); err' 'error(nil); err'
check_safeguard revert-checkpoint internal/repair/peer.go \
	'gossip.IsRegistration = true' 'gossip.IsRegistration, gossip.Checkpoints[r.cluster.Self].Incarnation = true, 0'
check_safeguard revert-fences internal/repair/survey.go \
	'return r.mergeFences(ctx, donor)' 'return donor.Peer, nil'
check_safeguard resume-rollbacks internal/recovery/resume.go \
	'(rebooted & members).Count())' '(rebooted & members).Count(), 1)'
check_safeguard resume-conflict internal/recovery/resume.go \
	'v.SelectConflicting() == 0' 'true'
check_safeguard resume-certified internal/recovery/resume.go \
	'a.selectSynced(v, DiskIntact)&donors|' 'v.Select(DiskIntact)|'
check_safeguard reserve-incarnation internal/repair/recovery.go \
	'c.reserveIncarnation(ctx, view, incarnation); err' 'error(nil); err'
check_safeguard wait-for-stale internal/recovery/attempt.go \
	'if a.selectSynced(v, DiskStale) != 0 {' 'if false {'
check_safeguard keep-above-floor internal/recovery/stale.go \
	'!hasNewer && local.Version.Time > clockFloor' 'false'
check_safeguard checkpoint internal/repair/gossip.go \
	'err = r.checkpointChanges(ctx, local)' '_ = local'
check_safeguard stale-peers internal/repair/peer.go \
	'view.MarkStalePeers()' '' internal/repair/stale.go 'if donor.IsStale() {' 'if false {'
check_safeguard older-tombstone internal/recovery/stale.go \
	'entry.IsLive() && references' '!entry.Version.IsZero() && references'
check_safeguard forks internal/repair/recovery.go \
	'if completion.Fork.ID != 0 {' 'if false {'
check_safeguard pending-fork internal/repair/recovery.go \
	'pending, final := gossip, gossip' 'pending, final := gossip, gossip; fork.IsFinal = true'
check_safeguard late-fork internal/recovery/attempt.go \
	'&& local.Status.HasNewForks' '&& false'
check_safeguard closed-checkpoint internal/store/transaction.go \
	'state.CloseCheckpoint(s.options.Member, frame.Commit-1)' ''
check_safeguard history-conflict internal/recovery/conflict.go \
	'case first.History.ID != second.History.ID:' 'case false:'
check_safeguard fork-conflict internal/recovery/conflict.go \
	'case missesFork(&first, &second), missesFork(&second, &first):' 'case false:'
check_safeguard upgrade-conflict internal/recovery/history.go \
	'rand.Uint64() | 1' 'rand.Uint64() & 0'
check_safeguard witness-conflict internal/store/membership.go \
	'm.contradictsWitness = true' ''
check_safeguard gossip-quorum internal/recovery/view.go \
	'return v.IsCover(v.Select(DiskVoting)) ||' 'return true ||'
check_safeguard unchecked-incarnations internal/store/membership.go \
	$'if s.votingState.Load().voting {\n\t\ts.Supersede' $'if true {\n\t\ts.Supersede'
check_safeguard remember-old-disk internal/store/membership.go \
	't.state.RolledBack || !t.voting' 't.state.RolledBack'
check_safeguard rollback-proof internal/recovery/conflict.go \
	'return fork.Absent.Contains(member) &&' 'return false &&'
check_safeguard known-loss internal/recovery/attempt.go \
	'return v.isLossAccepted()' 'return true'
check_safeguard joining-refuses-writes internal/store/promise.go \
	'if state.Joining {' 'if false {'
check_safeguard empty-refuses-writes internal/store/promise.go \
	'&& state.Gossip.IsEmpty()' '&& false'
check_safeguard suspend-second-side internal/repair/handshake.go \
	'opponents.Add(peer)' '_ = peer'
check_safeguard quarantine internal/repair/stale.go \
	'r.quarantineRecords(ctx, undecided)' 'r.local.Drop(undecided)'
check_safeguard recovering-vote internal/store/promise.go \
	't.group.number) && t.voting' 't.group.number)'
check_safeguard unflushed-lookup internal/store/tablelookup/finder.go \
	'changes[len(changes)-1].add(keyHash)' '_ = changes'

# Listings and expiry
check_safeguard hide-only-committed internal/quorum/tombstones.go \
	'!tombstone.Confirmed && !p.IsMajority(votes)' 'false'
check_safeguard split-gap internal/store/keyindex/gaps.go \
	't.split(next.Key, &t.writing)' ''
check_safeguard watch-gap internal/store/keyindex/gaps.go \
	't.split(key, &t.pending)' '_ = key'
check_safeguard expiry-version internal/quorum/batch_delete.go \
	'current.GetWriteVersion() != writeVersion' 'writeVersion.IsZero()'
check_safeguard expiry-guard internal/quorum/batch_delete.go \
	'values[len(operations)].Version != b.guard.Version' 'false'
check_safeguard median-clock internal/members/wall_time.go \
	'LowerMedian: now + lower, UpperMedian: now + upper' 'LowerMedian: now + 0*lower, UpperMedian: now + 0*upper'

# The quarantine
check_safeguard quarantine-before-drop internal/repair/quarantine.go \
	$'r.saveToQuarantine(ctx, records)\n' $'len(records), ctx.Err()\n'
check_safeguard quarantine-file-sync internal/quarantine/destination.go \
	'errors.Join(f.file.Sync(), f.file.Close())' 'f.file.Close()'
check_safeguard quarantine-batch-sync internal/quarantine/quarantine.go \
	'return filesystem.SyncDirectory(files, q.options.Directory)' 'return nil'

# Uploads, dates and shares
check_safeguard s3-unmarked-upload internal/catalog/completion_marker.go \
	'isMarked := strings.HasPrefix(uploadID, markedUploadPrefix)' 'isMarked := strings.HasPrefix(uploadID, "")'
check_safeguard s3-date-after-replaced-object internal/catalog/object_time.go \
	'if w.GetReplacedWriteTime().Unix() >= seconds {' 'if seconds < 0 {'
check_safeguard s3-date-needs-cluster-version internal/catalog/object_time.go \
	'getClusterVersion() < replica.Version5' 'getClusterVersion() < -replica.Version5'
check_safeguard s3-date-of-retry internal/quorum/operation.go 'o.followBase(current)' ''
check_safeguard s3-date-of-forgotten-object internal/catalog/object_time.go 'if o.MayShareDate {' 'if false {'
check_safeguard s3-listing-of-stored-version internal/quorum/read.go 'if options.needsFinalRecords &&' 'if false &&'
check_safeguard s3-expiry-from-commit internal/catalog/lifecycle.go 'object.GetCommitTime()' 'object.Modified'
check_safeguard s3-delete-signed-before-write internal/catalog/guarded_delete.go 'lead <= maxRequestDelay' 'lead <= -maxRequestDelay'
check_safeguard s3-share-signs-nothing internal/catalog/access_key.go 'if IsShareID(caller.AccessKeyID) {' 'if IsShareID("") {'
check_safeguard s3-share-reads-only-objects internal/s3/share.go 'routes[x.operation].class != classRead || ' ''

# Backups
check_safeguard backup-cover internal/backup/follower/compare.go \
	$'for _, c := range comparisons {\n\t\tif err := c.run(ctx)' $'for _, c := range comparisons[:1] {\n\t\tif err := c.run(ctx)'
check_safeguard backup-purged-deletes internal/backup/follower/compare.go 'last.state.ClockFloor + 1' '0'
check_safeguard backup-suspect-marks internal/backup/follower/compare.go 'c.raiseVersions(marks)' 'c.raiseVersions(nil)'
check_safeguard backup-body-of-other-version internal/backup/feed/read.go \
	'item.GetContentVersion() == content.Version' 'true'
check_safeguard backup-pack-before-entry internal/backup/follower/copy.go 'g.packs.Wait(); ctx.Err() == nil' 'ctx.Err() == nil'
check_safeguard backup-replaced-version internal/backup/follower/copy.go \
	'if err != nil || !f.mayLackHistory &&' 'if true || !f.mayLackHistory &&'
check_safeguard backup-pack-in-use internal/backup/archive/expiry.go \
	'id.Segment <= base.Header.Number && !isUsed[id]' '!isUsed[id]'

# Changes of the members
check_safeguard members-old-rounds internal/cluster/configuration.go 'standing.MinNumber <= c.Number && ' ''
check_safeguard members-agreement internal/membership/changer.go 'if stored.IsLive() {' 'if stored == nil {'
check_safeguard members-transfer-records internal/repair/transfer.go 'r.certifyDonor(ctx, donor)' 'nil'
check_safeguard members-transfer-promises internal/repair/transfer.go 'MergeProposalBound(clock + 1)' 'MergeProposalBound(0)'
check_safeguard members-transfer-votes internal/repair/transfer.go 'End: record.Version{Time: clock + 1}' ''
check_safeguard members-missed-transfer internal/recovery/attempt.go 'v.hasMissedTransfer(v.Self) && !completion' 'false && !completion'
check_safeguard members-removed-origin internal/membership/plan.go \
	'MinIncarnation: s.findHighestIncarnation(member) + incarnationMargin' 'MinIncarnation: 0'
check_safeguard members-collection internal/pull/call.go '.Standing.Number != configuration.Number' '.Standing.Number < configuration.Number'
check_safeguard members-earlier-purge internal/store/membership.go 't.state.NoteEarlierPurge(s.options.Member, minEpochs)' ''

# Buckets and progress
check_safeguard bucket-guard internal/quorum/replicate.go \
	'if p.Responses[member].IsGuardOutdated {' 'if member < 0 {'
check_safeguard majority-suffices internal/quorum/replicate.go \
	$'replica.Stored)\n\tif p.IsMajority(votes) {' $'replica.Stored)\n\tif votes|p.Pending == p.Members {'

wait
if ((${#checked[@]} < ${#selected[@]})); then
	echo "unknown safeguard among: ${selected[*]}" >&2
	exit 2
fi
cat "${checked[@]}"
! grep -q PROBLEM "${checked[@]}"
