package io.steadytail.redis.command;

import io.steadytail.redis.pipeline.Joint;
import java.util.Locale;

/** The families of Redis commands that are refused whole. Any other names its own refusals. */
final class Unsupported {
  static final String SEVERAL_KEYS = Joint.SEVERAL_KEYS;

  private Unsupported() {}

  static void register(Registry table) {
    table.refuse(
        "lists",
        "lpush lpushx rpush rpushx lpop rpop llen lrange lindex linsert lmove lmpop lpos "
            + "lrem lset ltrim rpoplpush blpop brpop blmove blmpop brpoplpush");
    table.refuse(
        "streams",
        "xack xadd xautoclaim xclaim xdel xgroup xinfo xlen xpending xrange xread "
            + "xreadgroup xrevrange xsetid xtrim");
    table.refuse(
        "bitmaps or writes inside a string",
        "setbit getbit bitcount bitpos bitfield bitfield_ro bitop setrange");
    table.refuse("HyperLogLogs", "pfadd pfcount pfmerge");
  }

  static Rejected refusal(String lack, Arguments words) {
    return Rejected.unlikeRedis(
        "ERR %s is not supported: Steadytail has no %s"
            .formatted(words.keyword(0).toUpperCase(Locale.ROOT), lack));
  }
}
