package org.harbinger.lab.burn;

import java.io.IOException;
import java.io.InputStream;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.HashSet;
import java.util.Set;

/**
 * Loads a private copy of the project's classes with a bug planted in it. The product has no switch for this: chosen
 * calls in its bytecode are pointed at a bug's static methods, which take the call's receiver as their first argument.
 */
final class BuggyBuild extends ClassLoader {
    private static final String PROJECT = "org.harbinger.";

    /** Takes the place of the calls to {@code call} made by the project's classes whose names start with {@code in}. */
    @Retention(RetentionPolicy.RUNTIME)
    @Target(ElementType.METHOD)
    @interface Replaces {
        /** The owner's simple name and the method's, such as {@code Group.confirmRead}. */
        String call();

        String in();
    }

    private final Class<?> bug;
    private final Set<String> planted = new HashSet<>();

    BuggyBuild(Class<?> bug) {
        super(BuggyBuild.class.getClassLoader());
        this.bug = bug;
    }

    /** Whether each of the bug's methods has replaced some call. One that has not has lost touch with the product. */
    boolean isPlanted() {
        for (Method method : bug.getDeclaredMethods()) {
            if (method.isAnnotationPresent(Replaces.class) && !planted.contains(method.getName())) {
                return false;
            }
        }
        return true;
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        // A process has one standard error stream, so builds that run side by side share its tap.
        if (!name.startsWith(PROJECT) || name.startsWith(StandardErrorTap.class.getName())) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        return loaded == null ? findClass(name) : loaded;
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
            if (in == null) {
                throw new ClassNotFoundException(name);
            }
            byte[] bytes = in.readAllBytes();
            for (Method method : bug.getDeclaredMethods()) {
                Replaces replaces = method.getAnnotation(Replaces.class);
                if (replaces != null && name.startsWith(PROJECT + replaces.in())) {
                    bytes = plant(bytes, replaces.call(), method);
                }
            }
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException unreadable) {
            throw new ClassNotFoundException(name, unreadable);
        }
    }

    private byte[] plant(byte[] bytes, String call, Method method) {
        MethodType type = MethodType.methodType(method.getReturnType(), method.getParameterTypes());
        ClassFile files = ClassFile.of();
        return files.transformClass(files.parse(bytes), ClassTransform.transformingMethodBodies((code, element) -> {
            if (element instanceof InvokeInstruction invoke
                    && call.equals(invoke.owner().asSymbol().displayName() + "."
                            + invoke.name().stringValue())) {
                planted.add(method.getName());
                code.invokestatic(
                        ClassDesc.of(bug.getName()),
                        method.getName(),
                        type.describeConstable().orElseThrow());
            } else {
                code.with(element);
            }
        }));
    }
}
