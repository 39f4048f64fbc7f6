package io.steadytail.redis.command;

import java.util.List;
import java.util.Locale;

/**
 * The Redis commands that are refused, by the reason. None is called unknown, since some libraries
 * take that for a passing fault, and send the command again for ever.
 */
enum Unsupported {
  SEVERAL_KEYS(
      "atomic commands on several keys",
      "copy msetnx msetex rename renamenx lcs smove sinterstore sunionstore sdiffstore sintercard "
          + "zunion zinter zdiff zintercard zunionstore zinterstore zdiffstore zrangestore "
          + "geosearchstore sort sort_ro"),
  LISTS(
      "lists",
      "lpush lpushx rpush rpushx lpop rpop llen lrange lindex linsert lmove lmpop lpos lrem "
          + "lset ltrim rpoplpush blpop brpop blmove blmpop brpoplpush"),
  BLOCKING("blocking commands", "bzpopmin bzpopmax bzmpop"),
  STREAMS(
      "streams",
      "xack xadd xautoclaim xclaim xdel xgroup xinfo xlen xpending xrange xread xreadgroup "
          + "xrevrange xsetid xtrim"),
  CHANNELS(
      "publish and subscribe",
      "publish spublish subscribe psubscribe ssubscribe unsubscribe punsubscribe "
          + "sunsubscribe pubsub"),
  FIELD_EXPIRY(
      "expiry of single fields",
      "hexpire hexpireat hexpiretime hpexpire hpexpireat hpexpiretime httl hpttl hpersist "
          + "hgetex hsetex"),
  BITS(
      "bitmaps or writes inside a string",
      "setbit getbit bitcount bitpos bitfield bitfield_ro bitop setrange"),
  SKETCHES("HyperLogLogs", "pfadd pfcount pfmerge"),
  INTERNALS("dumps, encodings or times of access", "dump restore migrate object touch"),
  DATABASES("other databases", "move swapdb"),
  OLD_NAMES("SUBSTR; use GETRANGE", "substr"),
  FUNCTIONS("functions; use EVAL", "fcall fcall_ro function");

  private final String lack;
  private final String names;

  Unsupported(String lack, String names) {
    this.lack = lack;
    this.names = names;
  }

  List<String> commands() {
    return List.of(names.split(" "));
  }

  Rejected refusalOf(Arguments words) {
    return Rejected.unlikeRedis(
        "ERR %s is not supported: Steadytail has no %s"
            .formatted(words.keyword(0).toUpperCase(Locale.ROOT), lack));
  }
}
