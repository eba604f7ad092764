#include "trace/collector/statements/commands.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "trace/collector/statements/shape.h"

namespace stitch::statements {
namespace {

constexpr const char* kRedis =
    "ACL APPEND ASKING AUTH BGREWRITEAOF BGSAVE BITCOUNT BITFIELD BITFIELD_RO BITOP BITPOS "
    "BLMOVE BLMPOP BLPOP BRPOP BRPOPLPUSH BZMPOP BZPOPMAX BZPOPMIN CLIENT CLUSTER COMMAND "
    "CONFIG COPY DBSIZE DEBUG DECR DECRBY DEL DISCARD DUMP ECHO EVAL EVALSHA EVALSHA_RO EVAL_RO "
    "EXEC EXISTS EXPIRE EXPIREAT EXPIRETIME FAILOVER FCALL FCALL_RO FLUSHALL FLUSHDB FUNCTION "
    "GEOADD GEODIST GEOHASH GEOPOS GEORADIUS GEORADIUSBYMEMBER GEOSEARCH GEOSEARCHSTORE GET "
    "GETBIT GETDEL GETEX GETRANGE GETSET HDEL HELLO HEXISTS HEXPIRE HGET HGETALL HGETDEL HGETEX "
    "HINCRBY HINCRBYFLOAT HKEYS HLEN HMGET HMSET HRANDFIELD HSCAN HSET HSETEX HSETNX HSTRLEN "
    "HTTL HVALS INCR INCRBY INCRBYFLOAT INFO KEYS LASTSAVE LATENCY LCS LINDEX LINSERT LLEN "
    "LMOVE LMPOP LPOP LPOS LPUSH LPUSHX LRANGE LREM LSET LTRIM MEMORY MGET MIGRATE MODULE MOVE "
    "MSET MSETNX MULTI OBJECT PERSIST PEXPIRE PEXPIREAT PEXPIRETIME PFADD PFCOUNT PFMERGE PING "
    "PSETEX PTTL PUBLISH PUBSUB QUIT RANDOMKEY READONLY READWRITE RENAME RENAMENX REPLICAOF "
    "RESET RESTORE ROLE RPOP RPOPLPUSH RPUSH RPUSHX SADD SAVE SCAN SCARD SCRIPT SDIFF "
    "SDIFFSTORE SELECT SET SETBIT SETEX SETNX SETRANGE SHUTDOWN SINTER SINTERCARD SINTERSTORE "
    "SISMEMBER SLOWLOG SMEMBERS SMISMEMBER SMOVE SORT SORT_RO SPOP SPUBLISH SRANDMEMBER SREM "
    "SSCAN STRLEN SUNION SUNIONSTORE SWAPDB TIME TOUCH TTL TYPE UNLINK UNWATCH WAIT WAITAOF "
    "WATCH XACK XADD XAUTOCLAIM XCLAIM XDEL XGROUP XINFO XLEN XPENDING XRANGE XREAD XREADGROUP "
    "XREVRANGE XTRIM ZADD ZCARD ZCOUNT ZDIFF ZDIFFSTORE ZINCRBY ZINTER ZINTERCARD ZINTERSTORE "
    "ZLEXCOUNT ZMPOP ZMSCORE ZPOPMAX ZPOPMIN ZRANDMEMBER ZRANGE ZRANGEBYLEX ZRANGEBYSCORE "
    "ZRANGESTORE ZRANK ZREM ZREMRANGEBYLEX ZREMRANGEBYRANK ZREMRANGEBYSCORE ZREVRANGE "
    "ZREVRANGEBYLEX ZREVRANGEBYSCORE ZREVRANK ZSCAN ZSCORE ZUNION ZUNIONSTORE BF.ADD BF.EXISTS "
    "FT.AGGREGATE FT.SEARCH JSON.GET JSON.SET TS.ADD TS.RANGE ";

constexpr const char* kMongo =
    "abortTransaction aggregate bulkWrite collStats commitTransaction count create createIndexes "
    "dbStats delete distinct drop dropIndexes explain find findAndModify getMore hello insert "
    "listCollections listIndexes mapReduce ping serverStatus update";

using Names = absl::flat_hash_set<absl::string_view>;

std::string_view VerbOf(const Names& names, std::string_view name) {
  const auto found = names.find(absl::string_view(name.data(), name.size()));
  return found != names.end() ? std::string_view(found->data(), found->size()) : "";
}

}  // namespace

Statement RedisCommand(std::string_view name) {
  static const Names names = absl::StrSplit(kRedis, ' ', absl::SkipEmpty());
  std::string_view verb = VerbOf(names, name);
  if (verb.empty()) verb = VerbOf(names, absl::AsciiStrToUpper({name.data(), name.size()}));
  return {verb.empty() ? "other command" : verb};
}

Statement MongoCommand(std::string_view name, std::string_view collection) {
  static const Names names = absl::StrSplit(kMongo, ' ');
  Statement statement{VerbOf(names, name)};
  if (statement.verb.empty()) return {"other command"};
  const auto is_plain = [](char letter) {
    return IsOfName(letter) || letter == '.' || letter == '-';
  };
  if (collection.empty() || !std::ranges::all_of(collection, is_plain)) return statement;
  AppendName(collection, statement.shape.append(statement.verb).append(" "));
  return statement;
}

}  // namespace stitch::statements
