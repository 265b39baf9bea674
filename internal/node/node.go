// Package node wires the layers of one node together and runs its lifecycle.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/admin"
	"plenum/internal/audit"
	"plenum/internal/backup/feed"
	"plenum/internal/catalog"
	"plenum/internal/config"
	"plenum/internal/members"
	"plenum/internal/membership"
	"plenum/internal/peer"
	"plenum/internal/quarantine"
	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/repair"
	"plenum/internal/replica"
	"plenum/internal/s3"
	"plenum/internal/scheduler"
	"plenum/internal/store"
)

// reopenDelay keeps a store that fails again at once from using a whole core.
const reopenDelay = time.Second

// startDelay is repair.Options.StartDelay. A member dials an absent one every 150 ms.
const startDelay = 400 * time.Millisecond

// serviceStopTimeout is how long a node that stops waits for the layers above the store, after the drain.
const serviceStopTimeout = 5 * time.Second

// settingHistoryName is the file of peer.Options.HistoryPath in the data directory.
const settingHistoryName = "SETTINGS"

// node is the layers on top of one opening of the store.
type node struct {
	settings    *config.Config
	logger      *slog.Logger
	descriptors descriptorBudget
	traffic     *admin.Traffic
	audit       *audit.Log
	// stoppedStore is that of the previous opening, or nil.
	stoppedStore *store.Store
	// awaitsMount means that stoppedStore is kept because a disk is not mounted.
	awaitsMount bool
	// opening is nil unless store is a substitute, or that of the previous node was.
	opening *opening
	// drained is closed when the S3 server has stopped.
	drained chan struct{}
	// closing ends when run no longer waits for the layers above the store.
	closing context.Context

	scheduler   *scheduler.Scheduler
	store       *store.Store
	network     *peer.Network
	coordinator *quorum.Coordinator
	repairer    *repair.Repairer
	changer     *membership.Changer
	catalog     *catalog.Catalog
	s3          *s3.Server
	admin       *admin.Server
}

// Run serves until ctx ends, then drains and returns. When the store asks to be
// reopened, all layers are rebuilt within the same process.
func Run(ctx context.Context, settings *config.Config, logger *slog.Logger) error {
	descriptors, err := getDescriptorBudget(len(settings.Members))
	if err != nil {
		return err
	}
	logger.Info("divided the limit on open files", "s3_connections", descriptors.s3Connections,
		"admin_connections", descriptors.adminConnections, "store_files", descriptors.storeFiles)
	// Only at the start: a body disk that is lost later must not end the process when the store is reopened.
	inspect := func(path string) *bodyMount { return inspectBodyMount(settings, logger, path) }
	if err := checkBodyMounts(settings, logger, inspect); err != nil {
		return err
	}
	traffic, auditLog := admin.NewTraffic(), audit.Open(settings.GetAuditDirectory(), settings.Audit.MaxSize.Bytes, logger)
	defer auditLog.Close()
	auditLog.SetMountCheck(func() bool { return isAuditDiskMounted(settings) })
	var stoppedStore *store.Store
	var pending *opening
	for {
		n := &node{
			settings: settings, logger: logger, descriptors: descriptors, traffic: traffic, audit: auditLog,
			scheduler: newScheduler(settings.Repair), stoppedStore: stoppedStore, opening: pending, drained: make(chan struct{}),
		}
		err := n.run(ctx)
		mustReopen := errors.Is(err, store.ErrReopen)
		if pending = n.opening; pending != nil && mustReopen && ctx.Err() == nil {
			continue
		} else if pending != nil {
			pending.abandon()
		}
		if !mustReopen {
			return err
		}
		stoppedStore = n.store
		logger.Error("reopening the store", "error", err)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(reopenDelay):
		}
	}
}

// run builds the layers from the bottom up, serves, and closes them from the top down.
func (n *node) run(ctx context.Context) (err error) {
	now, err := newClock()
	if err != nil {
		return err
	}
	if err := n.openOrKeepStore(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.store.Close()) }()
	var beginClosing func()
	n.closing, beginClosing = context.WithCancel(context.Background())
	defer beginClosing()
	result := make(chan error, 1)
	go func() { result <- n.runServices(ctx, now) }()
	for _, event := range []<-chan struct{}{n.drained, ctx.Done()} { // Only a stop has a timeout, and a reopening has none.
		select {
		case err := <-result:
			return err
		case <-event:
		}
	}
	select {
	case err := <-result:
		return err
	case <-time.After(serviceStopTimeout):
		// The store refuses new calls once it is closed, and keeps the lock of a disk until the calls to it have returned.
		n.logger.Warn("closing the store while requests or background jobs are still running", "timeout", serviceStopTimeout)
		return nil
	}
}

// runServices builds the layers above the store, serves, and closes them. It waits for their calls of the store, which hang with a disk.
func (n *node) runServices(ctx context.Context, now func() time.Time) error {
	stopHook, err := startReplicaHook(n.store)
	if err != nil {
		return err
	}
	defer stopHook()

	// The ports open after the store, so that peers and load balancers are
	// refused, and do not wait, while the log is replayed.
	ports, err := openListeners(n.settings)
	if err != nil {
		return err
	}
	defer ports.close()
	// A thread that hangs on a disk would keep the ports bound even after the exit.
	defer context.AfterFunc(n.closing, ports.close)()

	// The store's lock guarantees that no running node owns the pid file.
	pidPath := filepath.Join(filepath.Dir(n.settings.Storage.DataDirectory), "pid")
	if err := os.WriteFile(pidPath, []byte(strconv.Itoa(os.Getpid())+"\n"), 0o644); err != nil {
		n.logger.Warn("cannot write the pid file beside storage.data_directory", "error", err)
	} else {
		defer os.Remove(pidPath)
	}

	cluster, err := n.connectPeers()
	if err != nil {
		return err
	}
	defer n.network.Close()
	n.coordinator = quorum.New(cluster, quorum.Options{Now: now, Logger: n.logger, TombstoneGrace: n.settings.Repair.TombstoneGrace.Duration})
	defer n.coordinator.Close()
	if err := n.buildServices(cluster, now); err != nil {
		return err
	}
	defer n.admin.Close()
	return n.serve(ctx, ports)
}

// openOrKeepStore falls back to stoppedStore, or during a rebuild to a substitute. With either, the node serves through its peers.
func (n *node) openOrKeepStore() (err error) {
	if n.opening == nil {
		err = checkDataMount(n.settings, n.logger)
		n.awaitsMount = err != nil
	}
	if n.opening == nil && err == nil {
		n.opening, n.store = beginOpening(n.scheduler, func(onRebuild func(*store.Store)) (*store.Store, error) {
			if len(n.settings.Members) == 1 {
				onRebuild = nil
			}
			return openStore(n.settings, n.logger, n.scheduler, n.stoppedStore != nil, onRebuild)
		})
		if n.store != nil {
			n.logger.Warn("serving through peers until the index has been rebuilt")
			return nil
		}
	}
	if o := n.opening; o != nil {
		n.store, n.scheduler, n.opening, err = o.store, o.scheduler, nil, o.err
	}
	if err == nil || n.stoppedStore == nil {
		return err
	}
	n.logger.Error("cannot reopen the store", "error", err)
	n.store = n.stoppedStore
	return nil
}

func (n *node) mustReopenStore() bool {
	if n.opening != nil {
		return n.opening.isDone()
	}
	return (n.store != n.stoppedStore || n.awaitsMount) && errors.Is(n.store.Err(), store.ErrReopen)
}

// watchStore returns a channel that is closed when the store has stopped, or when the rebuild or the unmount that the node awaits has ended.
func (n *node) watchStore(ctx context.Context) <-chan struct{} {
	if n.opening != nil {
		return n.opening.done
	} else if !n.awaitsMount {
		return n.store.Stopped()
	}
	mounted := make(chan struct{})
	go func() { // Nothing waits for it, because the check can hang with its disk.
		for checkDataMount(n.settings, n.logger) != nil {
			select {
			case <-ctx.Done():
				return
			case <-time.After(reopenDelay):
			}
		}
		close(mounted)
	}()
	return mounted
}

// OpenStore opens a node's store with its witness. It fails while the node runs.
func OpenStore(settings *config.Config, logger *slog.Logger) (*store.Store, error) {
	return openStore(settings, logger, nil, false, nil)
}

func openStore(
	settings *config.Config, logger *slog.Logger, nodeScheduler *scheduler.Scheduler, isReopening bool, onRebuild func(*store.Store),
) (*store.Store, error) {
	descriptors, err := getDescriptorBudget(len(settings.Members))
	if err != nil {
		return nil, err
	}
	witness, err := openWitness(settings)
	if err != nil {
		return nil, err
	}
	now, err := newClock()
	if err != nil {
		return nil, err
	}
	return store.Open(store.Options{
		Now:              now,
		AbridgeMetadata:  catalog.AbridgeMetadata,
		Scheduler:        nodeScheduler,
		Directory:        settings.Storage.DataDirectory,
		BodyDirectories:  settings.Storage.BodyDirectories,
		MayLackBodyDisks: isReopening,
		OnRebuild:        onRebuild,
		Witness:          witness,
		ClusterID:        settings.Cluster.ID,
		Member:           settings.GetMemberIndex(),
		MemberID:         settings.MemberID,
		MemberCount:      len(settings.GetFirstMemberNames()),
		CacheBytes:       settings.Storage.IndexCacheSize.Bytes,
		TileCacheBytes:   settings.GetTileCacheBytes(),
		MaxOpenFiles:     descriptors.storeFiles,
		Logger:           logger,
	})
}

func (n *node) connectPeers() (_ *members.Cluster, err error) {
	cluster := &members.Cluster{
		Self: n.settings.GetMemberIndex(), Name: n.settings.Name, ID: n.settings.MemberID, Names: n.settings.GetFirstMemberNames(),
		Local: n.store, Scheduler: n.scheduler,
	}
	options := peer.Options{
		Secret:          []byte(n.settings.Cluster.PeerSecret),
		SecondarySecret: []byte(n.settings.Cluster.SecondaryPeerSecret),
		SecondaryKeys:   config.GetSecondaryKeys(),
		Names:           cluster.Names,
		Self:            cluster.Self,
		Name:            cluster.Name,
		ID:              cluster.ID,
		GetMembership:   cluster.GetLatestMembership,
		AddressesByName: n.settings.Members,
		Settings:        n.settings.GetClusterSettings(),
		HistoryPath:     filepath.Join(n.settings.Storage.DataDirectory, settingHistoryName),
		MaxHandshakes:   n.descriptors.peerHandshakes,
		StatusCheck:     &repair.HandshakeCheck{Cluster: cluster, Local: n.store, Logger: n.logger},
		Scheduler:       n.scheduler,
		Logger:          n.logger,
	}
	for _, name := range cluster.Names {
		options.Addresses = append(options.Addresses, n.settings.Members[name])
	}
	if n.network, err = peer.New(options); err != nil {
		return nil, err
	}
	for member := range record.MaxMembers {
		if member == cluster.Self {
			cluster.Replicas = append(cluster.Replicas, n.store)
		} else {
			cluster.Replicas = append(cluster.Replicas, replica.NewClient(n.network.GetTransport(member)))
		}
	}
	return cluster, nil
}

func (n *node) buildServices(cluster *members.Cluster, now func() time.Time) (err error) {
	settings := n.settings
	n.catalog = catalog.New(n.coordinator, catalog.Options{
		RootKeys: []catalog.RootKey{
			{ID: settings.Cluster.RootAccessKeyID, Secret: settings.Cluster.RootSecretAccessKey, IsCurrent: n.newSettingCheck(config.RootSecretKey)},
			{
				ID: settings.Cluster.SecondaryRootAccessKeyID, Secret: settings.Cluster.SecondaryRootSecretAccessKey,
				IsCurrent: n.newSettingCheck(config.SecondaryRootSecretKey),
			},
		},
		UploadExpiry: settings.S3.UploadExpiry.Duration,
		Now:          now,
		Logger:       n.logger,
	})
	n.repairer = repair.New(cluster, n.store, repair.Options{
		Now: now, Logger: n.logger, TombstoneGrace: settings.Repair.TombstoneGrace.Duration, MaxUnseenRollbacks: new(settings.GetMaxUnseenRollbacks()),
		Jobs: replica.JobReporters{n.coordinator, n.catalog}, StartDelay: startDelay,
		Quarantine: quarantine.New(quarantine.Options{
			FS: vfs.Default, Directory: settings.GetQuarantineDirectory(), NodeName: settings.Name, Source: n.store, Now: now,
		}),
	})
	n.changer = membership.New(membership.Options{
		Cluster: cluster, Coordinator: n.coordinator, Repairer: n.repairer, Addresses: settings.Members, Logger: n.logger,
	})
	n.network.SetGuestServer(&feed.Server{
		Service: &feed.Service{Cluster: cluster, Store: n.store, Coordinator: n.coordinator, Catalog: n.catalog, Donor: n.repairer.GetReplica()},
	})
	n.s3, err = s3.NewServer(n.catalog, s3.Options{
		Region:             settings.S3.Region,
		Domain:             settings.S3.Domain,
		TLSCertificateFile: settings.S3.TLSCertificateFile,
		TLSKeyFile:         settings.S3.TLSKeyFile,
		SpoolDirectory:     settings.Storage.DataDirectory,
		TokenSecrets:       []string{settings.Cluster.PeerSecret, settings.Cluster.SecondaryPeerSecret},
		IsReady:            func() bool { return n.admin.IsReady() },
		IsBehind: func() bool {
			return n.repairer.IsAloneBehind() || n.repairer.MayHaveStartedBehind() || cluster.IsLeaving()
		},
		IsVoting:       func() bool { return n.store.GetHeader().Voting },
		Observe:        n.traffic.Observe,
		Scheduler:      n.scheduler,
		Usage:          n.traffic.Clients,
		ObserveRefusal: n.traffic.ObserveRefusal,
		Audit:          n.audit,
		Limits: s3.Limits{
			BufferBytes: settings.GetRequestBufferBytes(), MaxConnections: n.descriptors.s3Connections,
		},
		Logger: n.logger,
	})
	if err != nil {
		return err
	}
	n.admin = admin.NewServer(admin.Options{
		Listen: settings.Admin.Listen,
		Tokens: []admin.Token{
			{Value: settings.Cluster.AdminToken, IsCurrent: n.newSettingCheck(config.AdminTokenKey)},
			{Value: settings.Cluster.SecondaryAdminToken, IsCurrent: n.newSettingCheck(config.SecondaryAdminTokenKey)},
		},
		ClusterID:        settings.Cluster.ID,
		Version:          GetVersion(),
		Cluster:          cluster,
		Coordinator:      n.coordinator,
		Repairer:         n.repairer,
		Changer:          n.changer,
		Catalog:          n.catalog,
		Traffic:          n.traffic,
		Audit:            n.audit,
		MaxConnections:   n.descriptors.adminConnections,
		GetStoreMetrics:  n.store.GetMetrics,
		GetPeerStats:     n.network.GetStats,
		IsBehindOldProxy: n.s3.IsBehindOldProxy,
		Logger:           n.logger,
	})
	return nil
}

// newSettingCheck returns a function that reports whether the cluster uses this node's value of key.
func (n *node) newSettingCheck(key string) func(context.Context) (bool, error) {
	return func(ctx context.Context) (bool, error) {
		isCurrent, err := n.network.IsSettingCurrent(ctx, key)
		if errors.Is(err, peer.ErrUndecided) {
			err = fmt.Errorf("%w: %s: %w", quorum.ErrNoQuorum, key, err)
		}
		return isCurrent, err
	}
}

// serve runs the servers and the background work until there is a reason to
// stop. The node keeps voting until its own requests have drained.
func (n *node) serve(ctx context.Context, ports *listeners) error {
	serverErrors := make(chan error, 3)
	go func() {
		serverErrors <- fmt.Errorf("peer server: %w", n.network.Serve(ports.peer, n.admin.GetReplica()))
	}()
	go func() { serverErrors <- fmt.Errorf("S3 server: %w", n.s3.Serve(ports.s3)) }()
	go func() { serverErrors <- fmt.Errorf("admin server: %w", n.admin.Serve(ports.admin)) }()

	var workers sync.WaitGroup
	defer workers.Wait()
	background, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	workers.Go(func() { n.repairer.Run(background) })
	workers.Go(func() { n.changer.Run(background) })
	workers.Go(func() { n.catalog.RunSweeper(background) })
	workers.Go(func() { n.admin.RunSampler(background) })
	n.logger.Info("serving", "version", GetVersion(), "s3", n.settings.S3.Listen, "peer", n.settings.Peer.Listen, "admin", n.settings.Admin.Listen)

	defer close(n.drained)
	defer n.drain()
	for storeStopped := n.watchStore(background); ; storeStopped = nil {
		select {
		case <-ctx.Done():
			return nil
		case err := <-serverErrors:
			return err
		case <-storeStopped:
			if n.mustReopenStore() {
				return n.store.Err()
			}
			n.logger.Error("the store has stopped; serving through peers until the disk is repaired and the node restarted", "error", n.store.Err())
		}
	}
}

// drain lets load balancers see that the node is leaving, and then waits for the
// requests in flight.
func (n *node) drain() {
	n.logger.Info("draining")
	n.s3.BeginDrain()
	time.Sleep(n.settings.S3.DrainDelay.Duration)
	if err := n.shutDownS3(); err != nil {
		n.logger.Warn("requests were still in flight at s3.drain_timeout", "error", err)
	}
}

// shutDownS3 does not let transfers delay the reopening of a store that has stopped.
func (n *node) shutDownS3() error {
	timeout := n.settings.S3.DrainTimeout.Duration
	if !n.mustReopenStore() {
		return n.s3.ShutdownAfterTransfers(timeout)
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return n.s3.Shutdown(ctx)
}
