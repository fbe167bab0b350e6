package io.waybill.catalog.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.lang.constant.ConstantDescs.CD_List;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_void;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.MethodModel;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.function.Predicate;

/**
 * Loads all of Waybill's classes again, with one method that does nothing and returns false or an empty list. So a test
 * can take a fix out, and the product needs no switch for it.
 */
final class WithoutMethod extends ClassLoader {
    private final String owner;
    private final String method;

    WithoutMethod(String owner, String method) {
        super(WithoutMethod.class.getClassLoader());
        this.owner = owner;
        this.method = method;
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith("io.waybill.")) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        if (loaded != null) {
            return loaded;
        }
        try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
            if (in == null) {
                throw new ClassNotFoundException(name);
            }
            byte[] bytes = name.equals(owner) ? emptied(in.readAllBytes()) : in.readAllBytes();
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    private byte[] emptied(byte[] original) {
        ClassModel model = ClassFile.of().parse(original);
        Predicate<MethodModel> isIt = it -> it.methodName().equalsString(method);
        checkState(model.methods().stream().anyMatch(isIt), "%s has no method %s", owner, method);
        ClassTransform transform = (out, element) -> {
            if (element instanceof MethodModel it && isIt.test(it)) {
                out.withMethodBody(
                        method,
                        it.methodTypeSymbol(),
                        it.flags().flagsMask(),
                        code -> returnNothing(code, it.methodTypeSymbol().returnType()));
            } else {
                out.with(element);
            }
        };
        return ClassFile.of().transformClass(model, transform);
    }

    private static void returnNothing(CodeBuilder code, ClassDesc type) {
        if (type.equals(CD_void)) {
            code.return_();
        } else if (type.equals(CD_boolean)) {
            code.iconst_0().ireturn();
        } else {
            checkState(type.equals(CD_List), "There is no empty %s", type);
            code.invokestatic(CD_List, "of", MethodTypeDesc.of(CD_List), true).areturn();
        }
    }
}
