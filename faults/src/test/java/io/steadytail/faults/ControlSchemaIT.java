package io.steadytail.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Control messages and files are JSON, with Java records for a schema. This compares those with the
 * previous release's, since a rolling upgrade sends only the common ones.
 */
class ControlSchemaIT {
  private static final String CLUSTER = "io.steadytail.cluster.";
  private static final List<String> SAVED =
      List.of("HeldVersion$Saved", "join.Identity", "raft.ImageStore$Saved", "wire.Change");

  /** These are Protobuf inside the JSON. */
  private static final Set<String> OPAQUE =
      Set.of("ClusterMap", "MapDelta", "MapHeader", "MemberTraits");

  @Test
  void eachReleaseCanReadWhatTheOtherWrites() throws Exception {
    Schema previous = Schema.of(Builds.previousRelease());
    Schema present = Schema.of(Shell.HOME);

    assertThat(previous.fields).as("the schema was found").hasSizeGreaterThan(30);
    assertThat(present.numbers).containsAllEntriesOf(previous.numbers);
    assertThat(present.constants).containsAll(previous.constants);
    assertThat(present.misfitsOf(previous)).as("what this build can't read").isEmpty();
    assertThat(previous.misfitsOf(present)).as("what the previous release can't read").isEmpty();
  }

  private record Component(String type, boolean optional) {}

  private static final class Schema {
    final Map<Object, String> numbers = new TreeMap<>();
    final Map<String, Map<String, Component>> fields = new TreeMap<>();
    final Set<String> constants = new HashSet<>();

    static Schema of(Path build) throws Exception {
      List<URL> jars = new ArrayList<>();
      for (Path jar : Builds.jarsOf(build)) {
        jars.add(jar.toUri().toURL());
      }
      var schema = new Schema();
      try (var loader =
          new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
        Field types = loader.loadClass(CLUSTER + "wire.ControlCodec").getDeclaredField("TYPES");
        types.setAccessible(true);
        for (var type : ((Map<?, ?>) types.get(null)).entrySet()) {
          schema.numbers.put(type.getKey(), ((Class<?>) type.getValue()).getSimpleName());
          schema.add((Type) type.getValue());
        }
        for (String saved : SAVED) {
          schema.add(loader.loadClass(CLUSTER + saved));
        }
      }
      return schema;
    }

    /** The fields that this reader insists on and the writer may lack, or that differ in type. */
    List<String> misfitsOf(Schema writer) {
      List<String> misfits = new ArrayList<>();
      writer.fields.forEach(
          (type, written) ->
              fields
                  .getOrDefault(type, Map.of())
                  .forEach(
                      (name, read) -> {
                        Component given = written.get(name);
                        boolean mayLack = given == null || given.optional();
                        if ((mayLack && !read.optional())
                            || (given != null && !given.type().equals(read.type()))) {
                          misfits.add(type + "." + name);
                        }
                      }));
      return misfits;
    }

    private void add(Type type) {
      if (type instanceof ParameterizedType generic) {
        Arrays.stream(generic.getActualTypeArguments()).forEach(this::add);
      } else if (type instanceof Class<?> kind && kind.isEnum()) {
        Arrays.stream(kind.getFields()).forEach(c -> constants.add(kind + "." + c.getName()));
      } else if (type instanceof Class<?> kind
          && kind.isRecord()
          && !OPAQUE.contains(kind.getSimpleName())
          && fields.putIfAbsent(kind.getName(), new TreeMap<>()) == null) {
        for (RecordComponent each : kind.getRecordComponents()) {
          boolean optional =
              Arrays.toString(each.getAccessor().getAnnotations())
                  .matches(".*JsonSetter.*\\bnulls=(SET|AS_EMPTY)\\b.*");
          fields
              .get(kind.getName())
              .put(each.getName(), new Component(each.getGenericType().getTypeName(), optional));
          add(each.getGenericType());
        }
      }
    }
  }
}
