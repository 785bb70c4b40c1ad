package io.arcstore.verification.simulation.scenarios;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Rewrites each call of the method {@code calleeName} in the bytecode of one class. */
record CodeChange(String className, String calleeName, BiConsumer<CodeBuilder, InvokeInstruction> replacement) {
    /** Skips the calls. One with a result yields {@code result}; 1 and 0 stand for true and false. */
    static CodeChange replaceCalls(String className, String calleeName, ConstantDesc result) {
        return new CodeChange(className, calleeName, (code, call) -> {
            call.typeSymbol().parameterList().reversed().forEach(type -> popValue(code, type));
            if (call.opcode() != Opcode.INVOKESTATIC) {
                code.pop();
            }
            if (TypeKind.from(call.typeSymbol().returnType()) != TypeKind.VOID) {
                code.loadConstant(result);
            }
        });
    }

    static CodeChange redirectCalls(String className, String calleeName, String newCalleeName) {
        return new CodeChange(
                className,
                calleeName,
                (code, call) -> code.invoke(
                        call.opcode(), call.owner().asSymbol(), newCalleeName, call.typeSymbol(), call.isInterface()));
    }

    /** Replaces the calls of an instance method, whose last argument is a {@link Runnable}, by running that argument. */
    static CodeChange runCallbackAtOnce(String className, String calleeName) {
        return new CodeChange(className, calleeName, (code, call) -> {
            code.invokeinterface(Runnable.class.describeConstable().orElseThrow(), "run", ConstantDescs.MTD_void);
            call.typeSymbol().parameterList().reversed().stream().skip(1).forEach(type -> popValue(code, type));
            code.pop();
        });
    }

    /** Passes null to the last argument of the calls, which is a {@link Consumer}, before it makes them. */
    static CodeChange notifyBeforeCall(String className, String calleeName) {
        return new CodeChange(
                className,
                calleeName,
                (code, call) -> code.dup()
                        .aconst_null()
                        .invokeinterface(
                                Consumer.class.describeConstable().orElseThrow(),
                                "accept",
                                MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_Object))
                        .with(call));
    }

    byte[] applyTo(byte[] classBytes) {
        List<InvokeInstruction> changedCalls = new ArrayList<>();
        byte[] changed = ClassFile.of()
                .transformClass(
                        ClassFile.of().parse(classBytes), ClassTransform.transformingMethodBodies((code, element) -> {
                            if (element instanceof InvokeInstruction call
                                    && call.name().equalsString(calleeName)) {
                                changedCalls.add(call);
                                replacement.accept(code, call);
                            } else {
                                code.with(element);
                            }
                        }));
        if (changedCalls.isEmpty()) {
            throw new IllegalStateException(className + " no longer calls " + calleeName + "; update the planted bug");
        }
        return changed;
    }

    private static void popValue(CodeBuilder code, ClassDesc type) {
        if (TypeKind.from(type).slotSize() == 2) {
            code.pop2();
        } else {
            code.pop();
        }
    }
}
