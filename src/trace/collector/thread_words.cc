#include "trace/collector/thread_words.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <string>
#include <vector>

namespace stitch {
namespace {

// Of runtimes, libraries and the work of threads. An application's own are found in its code.
constexpr const char* kWords =
    "abort accept acceptor ack active actor adapt adapter add admission aeron agent aggr aggregate "
    "aio akka alarm alive all alloc allocate allocator amqp analyse and annotate anonymous apache "
    "api apns app append apply arbiter archive arena arrow asio assemble assist async asyncio "
    "attach attempt audit augment auth auto autovacuum aux avro await aws awt azure back backend "
    "backfill background backlog backoff backup balancer barrier base batch beacon beat bgsave "
    "bind binder binlog bio bitmap blas block body bolt boost boot bootstrap boss bottom bound "
    "bounded boundedelastic breaker bridge broadcast broker bthread buf buff buffer build builder "
    "bulk burn bus busy by byte cache caffeine calc call callback camel canary cancel cassandra "
    "catalina catch cdc celery channel chaos check checkpoint checksum child chore chunk circuit "
    "class classify clean cleanup clear clickhouse client clock clone close cloud cluster cmd "
    "coalesce code codec collate collect combine command commit common communicate compact "
    "compaction compile complete completion compose compress compression compute conc concurrent "
    "conduct config conn connect connection connector consensus console const consume container "
    "context control convert coord coordinate coordinator copy core coro coroutine cost count "
    "counter cpu crawl create cron crunch crypto csv ctl ctrl cuda curator current cursor cycle "
    "daemon data database datasource db deadline deadlock debounce debug decode decompress decrypt "
    "dedup default defer deferred deflate defrag delay delegate delete demux dequeue derive "
    "destroy detach detect device dhcp dial digest direct dirty discover discovery disk dispatch "
    "dispose disruptor distribute dns docker down download drain drive driver druid dubbo dummy "
    "dump duty dynamic dynamo early edge egress ehcache elastic elasticsearch elect election emit "
    "encode encrypt end engine enqueue enrich epoch epoll erase error erts etcd event evict "
    "eviction exception exchange exec execute executor exit expand expiration expire expiry export "
    "external extra extract factory failover fallback fast federate fetch fiber file fill filter "
    "final finalize finish fix fixed flink flow flush flyway fold folly for fork format forward "
    "free front frontend fsync full function fuse fut futex future garbage gateway gather gdbus "
    "gen general generate generic get gevent glib global gmain go gossip govern gpu graal grab "
    "graph grizzly group grpc grpcpp guard guava gunicorn gzip handle handler haproxy harvest hash "
    "hazelcast hdfs health heap heartbeat hedge helper hibernate high hikari hint hog hold hook "
    "host housekeep housekeeper html http httpd https hub hydrate hyper hystrix icmp id idle image "
    "imap img immediate impl import in inbound incoming index indexer inflate ingest ingress init "
    "initial initialize inner innodb inotify input insert inspect instance inter intercept "
    "internal interrupt interval invalidate io iou ipc isolate iterate janitor java javascript "
    "jdbc jdk jedis jemalloc jetty jfr jit jms jmx jni job join journal js json junit jvm kafka "
    "keep keepalive keeper kernel kestrel key kinesis kqueue kube kv lane large latency launch "
    "layer lazy ldap learn lease lettuce lib libuv lifecycle limit line linger link liquibase list "
    "listen live load local lock log logback logic logical long lookup loop low lru lua lucene "
    "mail main maint maintain maintenance malloc manage management map mapper marshal master "
    "materialize mem memcache memcached memory memtable merge message messenger meta metadata "
    "method metric mgmt mgr micrometer middleware migrate min minor mirror misc mode module mon "
    "mongo mongodb monitor mqtt msg multi multiplex mutate mux mysql mysqld name native nats "
    "neighbor neighbour net netty network new next nginx nio node noise noisy nonblocking normal "
    "notification notify ntp null object observe of off offload offset okhttp old omp on open "
    "opencl openmp operate operation optimize oracle orchestrate orphan otel otlp out outbound "
    "outbox outer outgoing output overflow pace pack packet parallel parent parse partition path "
    "pause pdf peer pekko pending per perf perform periodic persist persistence php ping pinger "
    "pipe pipeline platform plugin plumb png poll poller pool port postgres postgresql pre "
    "precompute preference prefetch prefork prepare primary prio priority probe proc process "
    "produce prof profile prometheus propagate proto protocol provision proxy prune pty pub "
    "publish pubsub pull pulsar pulse puma pump purge push put python qtp quartz query queue quic "
    "quorum rabbit rabbitmq raft random rayon rcv rdk react reactive reactor read ready real reap "
    "rebalance rebuild recalc receive receiver reclaim recompute reconcile reconnect record "
    "recover recovery recurring recv recycle redis redisson redo reduce ref reference refill "
    "refine refresh register registry regular rehash reindex relay release reload remind remote "
    "remove render repair repeat replay replica replicate replication reply report req request res "
    "resend reset resize resolve resource resp respond responder response rest restart restore "
    "result resume retain retention retire retrieve retry reverse rewrite ring rmi rocks rocksdb "
    "roll rollup rotate rotation routine rpc ruby run runnable runtime rust rx sample sampling "
    "sanitize save scala scale scan scavenge sched schedule scrape script scrub sdk seal search "
    "second secondary seed segment select selector sem send sentinel sentry sequence serial "
    "serialize serv serve server service servlet session set shadow shard shared shed short shrink "
    "shuffle shutdown sidecar sidekiq sig signal simulate single sink slave sleep slot slow small "
    "smtp snap snapshot snd sock socket soft solr solve sort source spare spark spawn spill spin "
    "split spool spring sql sqlite sqs srv ssh ssl stage stale stall standby start startup stat "
    "state static statistic statsd status steal step stop storage store strand stream stress stub "
    "sub submit subprocess subscribe supervise supervisor svc swap sweep sync synchronize sys "
    "syslog system table tail task tcp telemetry temp terminate test thd thr thread thrift "
    "throttle tick time timeout tls tmp to token tokio tomcat tool top topic trace tracer track "
    "traffic train transaction transcode transfer transform transmit transport tree trigger trim "
    "truncate try ttl tune tunnel turn tx txn udp ui undertow undo unique unix unknown unload "
    "unnamed unpack up update upkeep upload upstream uring user util utility uvicorn uwsgi vacuum "
    "valid validate vault vector version vert vertx virtual wait wake wakeup wal walk warm warmup "
    "watch watchdog web websocket wheel window wire with work worker workflow wrap write writeback "
    "wrk ws xml xnio zip zmq zookeeper zstd ";

const std::vector<std::string>& Stems() {
  static const auto kSorted = [] {
    std::vector<std::string> all = absl::StrSplit(kWords, ' ', absl::SkipEmpty());
    std::ranges::sort(all);
    return all;
  }();
  return kSorted;
}

bool IsStem(std::string_view word) {
  return std::binary_search(Stems().begin(), Stems().end(), word);
}

// As "writ", "notifi" and "logg" are.
bool TakesEnding(std::string root) {
  if (root.size() < 3) return false;
  if (IsStem(root) || IsStem(root + 'e')) return true;
  const char last = root.back();
  root.pop_back();
  return last == 'i' ? IsStem(root + 'y') : last == root.back() && IsStem(root);
}

bool IsOneWord(std::string_view word, bool goes_on) {
  const auto next = std::lower_bound(Stems().begin(), Stems().end(), word);
  if (next != Stems().end() && (goes_on ? next->starts_with(word) : *next == word)) return true;
  if (word.ends_with('s') && IsStem(word.substr(0, word.size() - 1))) return true;
  for (std::string_view ending : {"es", "ed", "ing", "ers", "er", "ors", "or", "ion"}) {
    do {
      if (word.ends_with(ending) &&
          TakesEnding(std::string(word.substr(0, word.size() - ending.size()))))
        return true;
      ending.remove_suffix(1);
    } while (goes_on && !ending.empty());
  }
  return false;
}

}  // namespace

bool IsThreadWord(std::string_view word, bool goes_on) {
  if (IsOneWord(word, goes_on)) return true;
  // Shorter ones, such as "donald", fall into two words by chance.
  constexpr size_t kShortestPair = 7, kShortestPart = 2;
  for (size_t at = kShortestPart; word.size() >= kShortestPair && at + kShortestPart < word.size();
       ++at) {
    if (IsStem(word.substr(0, at)) && IsOneWord(word.substr(at), goes_on)) return true;
  }
  return false;
}

}  // namespace stitch
