package io.steadytail.client.quorum;

import io.steadytail.client.Operations.Failure;
import org.jspecify.annotations.Nullable;

/** Something in progress, which has a place in the {@link Alarms} until it ends. */
abstract class Alarmed {
  int alarmSlot = -1;
  @Nullable Alarmed previousAlarm;
  @Nullable Alarmed nextAlarm;

  abstract void wake(long now);

  abstract void fail(Failure failure, String reason);
}
