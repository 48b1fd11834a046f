package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.lang.instrument.Instrumentation;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import javax.management.JMException;
import javax.management.ObjectName;

/** Has this JVM load an agent into itself, with no option and no second process. */
final class AgentLoader {
  private AgentLoader() {}

  static Instrumentation load() throws IOException, JMException, ReflectiveOperationException {
    // A container with a read-only root still has /dev/shm.
    Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
    Path jar =
        Files.createTempFile(
            Files.isWritable(temporary) ? temporary : Path.of("/dev/shm"), "fenceline", ".jar");
    try {
      writeJar(jar);
      return load(jar);
    } finally {
      Files.delete(jar);
    }
  }

  private static Instrumentation load(Path jar)
      throws IOException, JMException, ReflectiveOperationException {
    Object reply =
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "jvmtiAgentLoad",
                new Object[] {new String[] {'"' + jar.toString() + '"'}},
                new String[] {String[].class.getName()});
    if (!String.valueOf(reply).contains("return code: 0")) {
      throw new IOException(String.valueOf(reply).strip());
    }
    Class<?> entry = ClassLoader.getSystemClassLoader().loadClass(AgentEntry.class.getName());
    return (Instrumentation) requireNonNull(entry.getMethod("take").invoke(null));
  }

  private static void writeJar(Path jar) throws IOException {
    Manifest manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.putValue("Agent-Class", AgentEntry.class.getName());
    attributes.putValue("Can-Retransform-Classes", "true");
    String name = AgentEntry.class.getName().replace('.', '/') + ".class";
    try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar), manifest);
        InputStream in = requireNonNull(AgentEntry.class.getResourceAsStream("/" + name))) {
      out.putNextEntry(new JarEntry(name));
      in.transferTo(out);
    }
  }
}
