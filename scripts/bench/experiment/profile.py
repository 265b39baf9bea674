import subprocess,sys,collections,re,signal
signal.signal(signal.SIGPIPE,signal.SIG_DFL)
D='/var/tmp'
pids=open(D+'/pids').read().strip()
out=subprocess.run(f'perf script -i {D}/perf.data --pid {pids} -F pid,ip,sym',shell=True,capture_output=True,text=True).stdout
rules=[('md5','md5.block'),('sha','sha256'),('aes dec','gcmAesDec'),('aes enc','gcmAesEnc'),('crc','crc32'),('fault','exc_page_fault'),('punch','sys_fallocate'),('file write','sys_pwrite'),('sync','sys_fdatasync|sync_file_range'),('fadvise','fadvise'),('stat','sys_new.*stat|statfs|sys_statx'),('send segment','writeSegment'),('recv segment','readSegment'),('client recv','bodyReader'),('gc','gcBgMark|gcAssist|bgsweep|bgscav'),('malloc','mallocgc'),('sysmon','sysmon'),('sched','runtime.mcall|runtime.schedule|runtime.wakep|runtime.mstart'),('stack','newstack'),('peer small write','peer.*(tryFlush|flush)'),('peer small read','peer.*readHeader|peer.*readPayload'),('pebble','pebble'),('committer','runCommitter|keyindex'),('store','internal/store'),('peer','internal/peer'),('quorum','internal/quorum|internal/members'),('http','fasthttp')]
rules=[(a,re.compile(b)) for a,b in rules]
c=collections.Counter();leaf=collections.defaultdict(collections.Counter);n=0
for s in out.split('\n\n'):
    l=[x.strip().split(' ',1)[-1] for x in s.strip().split('\n')[1:]]
    if not l: continue
    n+=1;t='\n'.join(l)
    k=next((a for a,b in rules if b.search(t)),'other');c[k]+=1;leaf[k][l[0].split('/')[-1][:34]]+=1
w=c['md5']+c['aes dec']+c['aes enc']; print(f'  total/crypto {n/w:.2f}:', ' '.join(f'{k}={c[k]/w:.2f}' for k in ['send segment','recv segment','file write','store','sched','sysmon','fault']).replace(' segment',''))
