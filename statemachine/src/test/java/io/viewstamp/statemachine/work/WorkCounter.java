package io.viewstamp.statemachine.work;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Loads copies of the project's classes, protobuf and fastutil that count their method calls and loop iterations. Unlike
 * a time, that count is the same on every machine. It omits the JDK's own loops, such as those that copy arrays.
 */
public final class WorkCounter extends ClassLoader {
    private static long count;

    WorkCounter() {
        super(WorkCounter.class.getClassLoader());
    }

    public static void increment() {
        count++;
    }

    public static long getCount() {
        return count;
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (name.equals(WorkCounter.class.getName())
                || Stream.of("io.viewstamp.", "com.google.protobuf.", "it.unimi.")
                        .noneMatch(name::startsWith)) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        return loaded == null ? findClass(name) : loaded;
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        try (InputStream input = getResourceAsStream(name.replace('.', '/') + ".class")) {
            if (input == null) {
                throw new ClassNotFoundException(name);
            }
            ClassFile classFile = ClassFile.of(
                    ClassFile.ClassHierarchyResolverOption.of(ClassHierarchyResolver.ofResourceParsing(this)));
            byte[] bytes = classFile.transformClass(
                    classFile.parse(input.readAllBytes()),
                    ClassTransform.transformingMethodBodies(CodeTransform.ofStateful(CountingTransform::new)));
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException exception) {
            throw new ClassNotFoundException(name, exception);
        }
    }

    private static final class CountingTransform implements CodeTransform {
        private final Set<Label> earlierLabels = new HashSet<>();

        @Override
        public void atStart(CodeBuilder code) {
            addIncrement(code);
        }

        @Override
        public void accept(CodeBuilder code, CodeElement element) {
            if (element instanceof LabelTarget target) {
                earlierLabels.add(target.label());
            } else if (element instanceof BranchInstruction branch && earlierLabels.contains(branch.target())) {
                addIncrement(code);
            }
            code.with(element);
        }

        private static void addIncrement(CodeBuilder code) {
            code.invokestatic(ClassDesc.of(WorkCounter.class.getName()), "increment", ConstantDescs.MTD_void);
        }
    }
}
