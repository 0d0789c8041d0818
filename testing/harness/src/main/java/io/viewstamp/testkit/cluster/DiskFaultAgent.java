package io.viewstamp.testkit.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.reflect.AccessFlag;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.ProtectionDomain;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that applies a {@link DiskFault} inside an unmodified node process, without root privileges. It inserts
 * a call of {@link #applyFault} at the start of each file operation of the storage layer, and shares a memory-mapped
 * control file with {@link NodeDisk}.
 */
public final class DiskFaultAgent implements ClassFileTransformer {
    static final int FAULT_OFFSET = 0;
    static final int AFFECTED_COUNT_OFFSET = 8;

    private static final int CONTROL_SIZE_BYTES = 16;
    private static final long STALL_POLL_INTERVAL_NANOS = 2_000_000;
    private static final long SLOW_SYNC_NANOS = 500_000_000;
    private static final String STORAGE_PACKAGE = "io/viewstamp/storage/";
    private static final List<String> FILE_INTERFACES =
            List.of(STORAGE_PACKAGE + "DataDirectory", STORAGE_PACKAGE + "DataFile");

    private static ByteBuffer control = ByteBuffer.allocate(CONTROL_SIZE_BYTES);

    private DiskFaultAgent() {}

    public static void premain(String controlFile, Instrumentation instrumentation) throws IOException {
        control = mapControlFile(Path.of(controlFile));
        instrumentation.addTransformer(new DiskFaultAgent());
    }

    static ByteBuffer mapControlFile(Path file) throws IOException {
        try (FileChannel channel =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, CONTROL_SIZE_BYTES);
        }
    }

    /** The jar has the agent's classes, because a node's class path has only the product. */
    static void writeJar(Path file) throws IOException {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", DiskFaultAgent.class.getName());
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(file), manifest)) {
            for (Class<?> type : List.of(DiskFaultAgent.class, DiskFault.class)) {
                String entry = type.getName().replace('.', '/') + ".class";
                jar.putNextEntry(new JarEntry(entry));
                try (InputStream input = Objects.requireNonNull(type.getResourceAsStream("/" + entry))) {
                    input.transferTo(jar);
                }
            }
        }
    }

    /** Called by the instrumented method named {@code operation}. */
    public static void applyFault(String operation) throws IOException {
        DiskFault fault = readFault();
        if (fault == DiskFault.STALLED) {
            countAffectedOperation();
            while (readFault() == DiskFault.STALLED) {
                LockSupport.parkNanos(STALL_POLL_INTERVAL_NANOS);
            }
        } else if (fault == DiskFault.SLOW && operation.equals("sync")) {
            countAffectedOperation();
            LockSupport.parkNanos(SLOW_SYNC_NANOS);
        } else if (fault == DiskFault.FULL && operation.equals("write")) {
            countAffectedOperation();
            throw new IOException("No space left on device");
        } else if (fault == DiskFault.SYNC_ERROR && operation.equals("sync")) {
            countAffectedOperation();
            throw new IOException("Input/output error");
        }
    }

    @SuppressWarnings("EnumOrdinal") // The writer has the same class.
    private static synchronized DiskFault readFault() {
        return DiskFault.values()[control.get(FAULT_OFFSET)];
    }

    private static synchronized void countAffectedOperation() {
        control.putLong(AFFECTED_COUNT_OFFSET, control.getLong(AFFECTED_COUNT_OFFSET) + 1);
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader, @Nullable String className, Class<?> redefined, ProtectionDomain domain, byte[] bytes) {
        if (className == null || !className.startsWith(STORAGE_PACKAGE)) {
            return null;
        }
        ClassModel model = ClassFile.of().parse(bytes);
        return model.interfaces().stream().anyMatch(type -> FILE_INTERFACES.contains(type.asInternalName()))
                ? ClassFile.of().transformClass(model, DiskFaultAgent::instrumentElement)
                : null;
    }

    private static void instrumentElement(ClassBuilder builder, ClassElement element) {
        if (!(element instanceof MethodModel method) || !isFileOperation(method)) {
            builder.with(element);
            return;
        }
        MethodTransform insertCall = (methodBuilder, part) -> {
            if (part instanceof CodeModel code) {
                methodBuilder.withCode(codeBuilder -> {
                    codeBuilder
                            .loadConstant(method.methodName().stringValue())
                            .invokestatic(
                                    ClassDesc.of(DiskFaultAgent.class.getName()),
                                    "applyFault",
                                    MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_String));
                    code.forEach(codeBuilder);
                });
            } else {
                methodBuilder.with(part);
            }
        };
        builder.transformMethod(method, insertCall);
    }

    /** Of the public methods, exactly the file operations declare an exception. */
    private static boolean isFileOperation(MethodModel method) {
        return method.flags().has(AccessFlag.PUBLIC)
                && method.findAttribute(java.lang.classfile.Attributes.exceptions())
                        .isPresent();
    }
}
