package io.steadytail.redis.pipeline;

import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.latency.Kind;
import io.steadytail.protocol.change.Answer;
import io.steadytail.redis.resp.Resp;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One command, from its arrival until its reply is written. */
public abstract sealed class Call
    permits Call.Answered,
        Call.Deferred,
        ChangeCall,
        JointCall,
        KeyByKey,
        ReadingScriptCall,
        ScanCall,
        SetCall,
        PublishCall,
        WalkCall {
  static final byte[][] NO_KEYS = {};
  private static final int[] NO_SLOTS = {};

  /** The objects of a command, and those of each word. */
  private static final int CALL_BYTES = 320;

  private static final int WORD_BYTES = 32;

  final byte[][] keys;
  final boolean writes;

  @Nullable Resp reply;
  boolean resp3;
  int heldBytes = CALL_BYTES;

  /** What it counts for among the loop's work, while it runs. */
  int workBytes;

  /** What it counts for among the values under scripts, while it runs. */
  int scriptBytes;

  /** The same among scripts' long replies. */
  int longReplyBytes;

  /** The replies to the commands just before it, if there is nothing else to those. */
  @Nullable PackedReplies earlier;

  /** Room for values that have yet to come. Once it starts, this is part of {@link #heldBytes}. */
  int reservedBytes;

  /** It starts only once every earlier reply has been written. */
  boolean waitsForHead;

  /** Its turn has come, whether it then started or was answered untried. */
  boolean hadTurn;

  /** Nothing after it is even parsed until it is answered. */
  boolean alone;

  /** Its connection has lately sent reads behind unanswered writes. */
  boolean aheadOfReads;

  /** Set as it starts. The loop that coordinates its key asks it. */
  BooleanSupplier mayWrite = () -> true;

  /** Its answer, if an earlier call has taken it along. */
  @Nullable Resp foregone;

  /** A command that it waited for was refused, or is uncertain. */
  boolean followsFailure;

  /** It was refused, or is uncertain. */
  boolean failed;

  private boolean failsAsOutage;
  private boolean onlyTells;
  private @Nullable Supplier<Joint> wider;

  /** The request on several keys that it is sent as, if any. */
  @Nullable Joint joint;

  /** The command's name, and the moments of its life, for the {@link SlowLog}. */
  String name = "";

  long arrivedNanos;
  long addedNanos;
  long startedNanos;
  long finishedNanos;

  /** What the replicas did, if one of its operations was slow. */
  @Nullable String account;

  int[] slots = NO_SLOTS;
  int blockers;
  @Nullable List<Call> followers;

  Call(byte[][] keys, boolean writes) {
    this.keys = keys;
    this.writes = writes;
    for (byte[] key : keys) {
      heldBytes += WORD_BYTES + key.length;
    }
  }

  /** A command that needs nothing from the replicas. */
  public static Call answered(Resp reply) {
    return new Answered(reply);
  }

  /** A command that waits for something other than its keys, and may change its connection. */
  public static Call deferred(Consumer<Consumer<Resp>> task) {
    return new Deferred(task, true);
  }

  /** The same for one on whose answer the meaning of later commands does not depend. */
  public static Call inquiry(Consumer<Consumer<Resp>> task) {
    return new Deferred(task, false);
  }

  /** A deferred command that starts only once every earlier reply has been written. */
  public static Call first(int bytes, Consumer<Consumer<Resp>> task) {
    Call call = deferred(task);
    call.waitsForHead = true;
    call.heldBytes += bytes;
    return call;
  }

  public final Call named(String command) {
    name = command;
    return this;
  }

  /** Working out its answer has changed nothing, so it may still be refused. */
  public final Call onlyTelling() {
    onlyTells = true;
    return this;
  }

  /** Whether it is such an answer, and one that a refusal would shorten. */
  public final boolean isMereText() {
    return onlyTells && this instanceof Answered it && !(it.answer instanceof Resp.Status);
  }

  /** Its failures are worded as in {@link Failures#forDjango}. */
  public final Call failingAsOutage() {
    failsAsOutage = true;
    return this;
  }

  /** What its client is sent for a reply. */
  public final Resp worded(Resp answer) {
    return failsAsOutage ? Failures.forDjango(answer) : answer;
  }

  /** What takes its place if it is refused before it has entered a pipeline. */
  public final Call refusedWith(Resp refusal) {
    var answered = new Answered(worded(refusal));
    answered.refusedKind = kind();
    return answered;
  }

  /** Null for a command that asks nothing of the replicas. */
  final @Nullable Kind kind() {
    if (keys.length == 0) {
      return needsReplicas() ? Kind.BULK : null;
    } else if (!writes) {
      return keys.length == 1 ? Kind.READ : Kind.READ_MANY;
    } else if (this instanceof ChangeCall) {
      return Kind.CONDITIONAL;
    }
    return keys.length == 1 ? Kind.WRITE : Kind.WRITE_MANY;
  }

  public final byte @Nullable [] firstKey() {
    return keys.length == 0 ? null : keys[0];
  }

  /** Whether it has work for the replicas. Only such a call counts as work. */
  public boolean needsReplicas() {
    return keys.length > 0;
  }

  /** Whether many like it can be under way at once, so that even a small one needs memory. */
  public final boolean canPileUp() {
    return needsReplicas() || !(isAnswered() || alone);
  }

  /** Whether it is no more than its reply. Any other call has had no effect until it starts. */
  public final boolean isAnswered() {
    return this instanceof Answered;
  }

  public final boolean writes() {
    return writes;
  }

  public final int heldBytes() {
    return heldBytes;
  }

  /** The same command as a step of a transaction, or null unless it is on one key. */
  public @Nullable Atom asAtom() {
    return null;
  }

  /** What it runs as, if a script of it turns out to need more keys than the one that it named. */
  public final Call orWider(Supplier<Joint> joint) {
    wider = joint;
    return this;
  }

  final boolean mayWiden(List<Answer> answers) {
    return wider != null && Joint.isNeededAfter(answers);
  }

  final void widen(Pipeline pipeline) {
    joint = Objects.requireNonNull(wider).get();
    start(pipeline);
  }

  /** For one that goes key by key: it does so only if its keys are too large for this. */
  public final Call jointlyIfPossible(@Nullable Joint request) {
    joint = request;
    return this;
  }

  public final boolean isJoint() {
    return joint != null;
  }

  /** Returns false if it must start in its own way. */
  final boolean startsJointly(Pipeline pipeline) {
    if (joint == null) {
      return false;
    }
    joint.send(
        this,
        pipeline,
        error -> {
          if (this instanceof KeyByKey) {
            jointlyIfPossible(null).start(pipeline);
          } else {
            pipeline.finish(this, error);
          }
        });
    return true;
  }

  /** Before its turn, offers it the call that is next in its slot. True if that now rides along. */
  boolean takeAlong(Call next) {
    return false;
  }

  boolean changesKeys() {
    return writes;
  }

  /** The room to keep for the values that it will bring into memory. */
  int bytesToCome(Pipeline pipeline) {
    return asideBytes();
  }

  /** The room to keep for the worst case, if it can't run again after too low a guess. */
  public int asideBytes() {
    return 0;
  }

  /** The size of the value that it would keep while it waits for Lua, as far as it knows. */
  int bytesForScript() {
    return 0;
  }

  /** Once it is postponed, whether its room is for a reply that must wait for Lua. */
  boolean awaitsLongReply() {
    return false;
  }

  /** How many keys it works on. */
  int weight() {
    return Math.max(1, keys.length);
  }

  /** Ends, maybe within this call, in {@link Pipeline#finish} or {@link Pipeline#postpone}. */
  abstract void start(Pipeline pipeline);

  /** Hears how one of this call's operations ended. */
  abstract class Step<T extends @Nullable Object> implements Outcome<T> {
    @Override
    public final void waited(String what) {
      account = what;
    }

    @Override
    public final boolean holdsUpReads() {
      return aheadOfReads;
    }

    @Override
    public final boolean isAwaited() {
      return mayWrite.getAsBoolean();
    }
  }

  static final class Deferred extends Call {
    final boolean changesSession;
    private final Consumer<Consumer<Resp>> task;

    Deferred(Consumer<Consumer<Resp>> task, boolean changesSession) {
      super(NO_KEYS, false);
      this.task = task;
      this.changesSession = changesSession;
      alone = true;
    }

    @Override
    void start(Pipeline pipeline) {
      task.accept(answer -> pipeline.finish(this, answer));
    }
  }

  static final class Answered extends Call {
    Resp answer;
    @Nullable Kind refusedKind;

    Answered(Resp answer) {
      super(NO_KEYS, false);
      this.answer = answer;
      heldBytes += answer.maxBytes();
    }

    @Override
    void start(Pipeline pipeline) {
      pipeline.finish(this, answer);
    }
  }
}
