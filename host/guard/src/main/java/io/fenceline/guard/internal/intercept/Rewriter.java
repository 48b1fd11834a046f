package io.fenceline.guard.internal.intercept;

import static org.objectweb.asm.Opcodes.AASTORE;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ANEWARRAY;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.BIPUSH;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DOUBLE;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.FLOAT;
import static org.objectweb.asm.Opcodes.F_FULL;
import static org.objectweb.asm.Opcodes.F_SAME1;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IFNULL;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.INTEGER;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.LONG;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Opcodes.SWAP;
import static org.objectweb.asm.Opcodes.V17;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;

/** Puts the calls of the hooks into a class file. */
final class Rewriter {
  /** The bridge's field for the list of gates that all copies of the guard share. */
  static final String GATES = "gates";

  private static final String FUNCTION = "java/util/function/BiFunction";
  private static final String OBJECT = "Ljava/lang/Object;";
  private static final int VERSION_OFFSET = 7;
  private static final Map<Type, String> BOXES =
      Map.of(Type.INT_TYPE, "java/lang/Integer", Type.BOOLEAN_TYPE, "java/lang/Boolean");
  private static final List<String> ARGUMENTS =
      List.of(
          "java/lang/Runnable",
          "java/util/Collection",
          "java/util/TimerTask",
          "java/util/concurrent/Callable",
          "java/util/function/Supplier",
          "java/util/function/Function",
          "java/util/function/BiFunction",
          "java/util/function/Consumer",
          "java/util/function/BiConsumer",
          "java/util/function/IntConsumer",
          "java/util/function/LongConsumer",
          "java/util/function/DoubleConsumer",
          "java/nio/channels/WritableByteChannel",
          "java/util/concurrent/ForkJoinTask",
          "sun/net/www/http/PosterOutputStream",
          "java/net/http/HttpRequest",
          "java/net/http/HttpResponse$BodyHandler");

  /** The class whose static fields hold the hooks. */
  private final String bridge;

  Rewriter(String bridge) {
    this.bridge = bridge;
  }

  static String field(int point, boolean exit) {
    return (exit ? "exit" : "enter") + point;
  }

  byte[] bridgeClass() {
    ClassWriter out = new ClassWriter(0);
    out.visit(V17, ACC_PUBLIC | ACC_FINAL, bridge, null, "java/lang/Object", null);
    out.visitField(ACC_PUBLIC | ACC_STATIC, GATES, OBJECT, null, null);
    for (int i = 0; i < HookPoint.ALL.size(); i++) {
      out.visitField(ACC_PUBLIC | ACC_STATIC, field(i, false), "L" + FUNCTION + ";", null, null);
      out.visitField(ACC_PUBLIC | ACC_STATIC, field(i, true), "L" + FUNCTION + ";", null, null);
    }
    return out.toByteArray();
  }

  /** Throws if the class has none of a point's methods. */
  byte[] rewrite(String owner, byte[] original) {
    // ASM refuses versions that it does not know, though these edits do not depend on the version.
    byte[] known = original.clone();
    known[VERSION_OFFSET] = (byte) Math.min(original[VERSION_OFFSET], V17);
    ClassReader in = new ClassReader(known);
    ClassWriter out = new ClassWriter(in, 0);
    int[] points =
        IntStream.range(0, HookPoint.ALL.size())
            .filter(
                i -> HookPoint.ALL.get(i).isIn(owner) || HookPoint.ALL.get(i).owners().isEmpty())
            .toArray();
    Set<Integer> met = new HashSet<>();
    in.accept(
        new ClassVisitor(ASM9, out) {
          @Override
          public MethodVisitor visitMethod(
              int access,
              String name,
              String descriptor,
              @Nullable String signature,
              String @Nullable [] thrown) {
            MethodVisitor method = super.visitMethod(access, name, descriptor, signature, thrown);
            for (int i : points) {
              HookPoint point = HookPoint.ALL.get(i);
              boolean meant =
                  !point.owners().isEmpty()
                      || (descriptor.equals("()V") && !owner.startsWith("java/"));
              if (meant
                  && (point.methods().contains(name)
                      || point.methods().contains(name + descriptor))) {
                Hooked hooked = new Hooked(method, i, owner, access, name, descriptor);
                if (point.operand() != HookPoint.Operand.ARGUMENT || hooked.argument != null) {
                  met.add(i);
                  method = hooked;
                }
              }
            }
            return method;
          }
        },
        0);
    for (int i : points) {
      if (HookPoint.ALL.get(i).isIn(owner) && !met.contains(i)) {
        throw new IllegalStateException(owner + " has none of " + HookPoint.ALL.get(i).methods());
      }
    }
    byte[] result = out.toByteArray();
    result[VERSION_OFFSET] = original[VERSION_OFFSET];
    return result;
  }

  private static Object inFrame(Type type) {
    return switch (type.getSort()) {
      case Type.LONG -> LONG;
      case Type.FLOAT -> FLOAT;
      case Type.DOUBLE -> DOUBLE;
      case Type.ARRAY, Type.OBJECT -> type.getInternalName();
      default -> INTEGER;
    };
  }

  private final class Hooked extends MethodVisitor {
    private final int index;
    private final HookPoint point;
    private final String owner;
    private final Label body = new Label();
    private final Label returning = new Label();
    private final Type returned;
    private final Type[] arguments;
    private final boolean isStatic;
    private final int receiverSlot;
    private @Nullable String argument;
    private int argumentSlot;
    private boolean returns;

    Hooked(MethodVisitor out, int index, String owner, int access, String name, String descriptor) {
      super(ASM9, out);
      this.index = index;
      this.owner = owner;
      point = HookPoint.ALL.get(index);
      returned = Type.getReturnType(descriptor);
      arguments = Type.getArgumentTypes(descriptor);
      isStatic = (access & ACC_STATIC) != 0;
      argumentSlot = isStatic ? 0 : 1;
      receiverSlot = name.equals("<init>") ? -1 : argumentSlot - 1;
      for (Type type : arguments) {
        if (ARGUMENTS.contains(type.getInternalName())) {
          argument = type.getInternalName();
          break;
        }
        argumentSlot += type.getSize();
      }
    }

    @Override
    public void visitCode() {
      super.visitCode();
      if (point.enter() != null
          && point.operand() != HookPoint.Operand.AFTERWARDS
          && point.operand() != HookPoint.Operand.FAILURE) {
        loadHook(false);
        switch (point.operand()) {
          case NONE, AFTERWARDS, FAILURE -> observeReceiver();
          case DIVERTED -> divert();
          case ARGUMENT -> replace(receiverSlot, argumentSlot, String.valueOf(argument));
          case EXECUTOR -> replace(0, 1, "java/util/concurrent/Executor");
          case ALL_ARGUMENTS -> observeArguments();
          case INSTEAD -> {
            super.visitVarInsn(ALOAD, 0);
            super.visitInsn(ACONST_NULL);
            returnIfDone();
          }
          case INSTEAD_WITH_ARGUMENTS -> {
            loadArguments();
            returnIfDone();
          }
          case COMMAND -> replace(2, 0, "[Ljava/lang/String;");
        }
      }
      super.visitLabel(body);
    }

    private void observeReceiver() {
      super.visitVarInsn(ALOAD, 0);
      super.visitInsn(ACONST_NULL);
      apply();
      super.visitInsn(POP);
    }

    private void observeArguments() {
      loadArguments();
      apply();
      super.visitInsn(POP);
    }

    private void loadArguments() {
      if (isStatic) {
        super.visitInsn(ACONST_NULL);
      } else {
        super.visitVarInsn(ALOAD, 0);
      }
      super.visitIntInsn(BIPUSH, arguments.length);
      super.visitTypeInsn(ANEWARRAY, "java/lang/Object");
      for (int i = 0, slot = isStatic ? 0 : 1;
          i < arguments.length;
          slot += arguments[i++].getSize()) {
        String box = BOXES.get(arguments[i]);
        if (box != null || arguments[i].getSort() >= Type.ARRAY) {
          super.visitInsn(DUP);
          super.visitIntInsn(BIPUSH, i);
          super.visitVarInsn(arguments[i].getOpcode(ILOAD), slot);
          if (box != null) {
            String descriptor = Type.getMethodDescriptor(Type.getObjectType(box), arguments[i]);
            super.visitMethodInsn(INVOKESTATIC, box, "valueOf", descriptor, false);
          }
          super.visitInsn(AASTORE);
        }
      }
    }

    private void returnIfDone() {
      Label notDone = new Label();
      apply();
      super.visitInsn(DUP);
      super.visitJumpInsn(IFNULL, notDone);
      if (returned.equals(Type.VOID_TYPE)) {
        // An exit hook around this one turns the return into a jump, which needs an empty stack.
        super.visitInsn(POP);
        super.visitInsn(RETURN);
      } else if (returned.equals(Type.BOOLEAN_TYPE)) {
        super.visitTypeInsn(CHECKCAST, "java/lang/Boolean");
        super.visitMethodInsn(INVOKEVIRTUAL, "java/lang/Boolean", "booleanValue", "()Z", false);
        super.visitInsn(IRETURN);
      } else {
        super.visitTypeInsn(CHECKCAST, returned.getInternalName());
        super.visitInsn(ARETURN);
      }
      super.visitLabel(notDone);
      super.visitFrame(F_SAME1, 0, null, 1, new Object[] {"java/lang/Object"});
      super.visitInsn(POP);
    }

    private void divert() {
      String type = owner.endsWith("Writer") ? "java/io/Writer" : "java/io/OutputStream";
      Label notDiverted = new Label();
      super.visitVarInsn(ALOAD, 0);
      super.visitInsn(ACONST_NULL);
      apply();
      super.visitInsn(DUP);
      super.visitJumpInsn(IFNULL, notDiverted);
      super.visitTypeInsn(CHECKCAST, type);
      for (int i = 0, slot = 1; i < arguments.length; slot += arguments[i++].getSize()) {
        super.visitVarInsn(arguments[i].getOpcode(ILOAD), slot);
      }
      super.visitMethodInsn(
          INVOKEVIRTUAL, type, "write", Type.getMethodDescriptor(returned, arguments), false);
      super.visitInsn(RETURN);
      super.visitLabel(notDiverted);
      super.visitFrame(F_SAME1, 0, null, 1, new Object[] {"java/lang/Object"});
      super.visitInsn(POP);
    }

    private void replace(int subjectSlot, int slot, String type) {
      if (subjectSlot < 0) {
        super.visitInsn(ACONST_NULL);
      } else {
        super.visitVarInsn(ALOAD, subjectSlot);
      }
      super.visitVarInsn(ALOAD, slot);
      apply();
      super.visitTypeInsn(CHECKCAST, type);
      super.visitVarInsn(ASTORE, slot);
    }

    @Override
    public void visitInsn(int opcode) {
      if (point.operand() == HookPoint.Operand.AFTERWARDS && opcode == RETURN) {
        loadHook(false);
        observeReceiver();
      }
      if (point.exit() != null && opcode >= IRETURN && opcode <= RETURN) {
        returns = true;
        super.visitJumpInsn(GOTO, returning);
      } else {
        super.visitInsn(opcode);
      }
    }

    @Override
    public void visitMaxs(int maxStack, int maxLocals) {
      if (point.operand() == HookPoint.Operand.FAILURE) {
        observeFailure();
      }
      if (point.exit() != null) {
        // Added last, so that the method's own handlers come first.
        Label handler = new Label();
        super.visitTryCatchBlock(body, handler, handler, null);
        super.visitLabel(handler);
        visitFrameWith("java/lang/Throwable");
        super.visitInsn(ACONST_NULL);
        callExit();
        super.visitInsn(ATHROW);
      }
      if (returns) {
        exitAndReturn();
      }
      super.visitMaxs(maxStack + 6, maxLocals);
    }

    private void observeFailure() {
      Label handler = new Label();
      super.visitTryCatchBlock(body, handler, handler, null);
      super.visitLabel(handler);
      visitFrameWith("java/lang/Throwable");
      super.visitInsn(DUP);
      loadHook(false);
      super.visitInsn(SWAP);
      super.visitVarInsn(ALOAD, 0);
      super.visitInsn(SWAP);
      apply();
      super.visitInsn(POP);
      super.visitInsn(ATHROW);
    }

    /** The arguments stay in it, since another agent may add code that reads them. */
    private void visitFrameWith(Object... stack) {
      Object[] locals =
          Stream.concat(
                  isStatic ? Stream.of() : Stream.of(owner),
                  Stream.of(arguments).map(Rewriter::inFrame))
              .toArray();
      super.visitFrame(F_FULL, locals.length, locals, stack.length, stack);
    }

    /** Outside the handler's range, so that a hook which throws is not called again. */
    private void exitAndReturn() {
      super.visitLabel(returning);
      visitFrameWith(
          returned.equals(Type.VOID_TYPE) ? new Object[0] : new Object[] {inFrame(returned)});
      super.visitInsn(returned.getSort() >= Type.ARRAY ? DUP : ACONST_NULL);
      callExit();
      super.visitInsn(returned.getOpcode(IRETURN));
    }

    /** Takes the hook's subject off the stack. */
    private void callExit() {
      loadHook(true);
      super.visitInsn(SWAP);
      super.visitInsn(ACONST_NULL);
      apply();
      super.visitInsn(POP);
    }

    private void loadHook(boolean exit) {
      super.visitFieldInsn(GETSTATIC, bridge, field(index, exit), "L" + FUNCTION + ";");
    }

    private void apply() {
      super.visitMethodInsn(
          INVOKEINTERFACE, FUNCTION, "apply", "(" + OBJECT + OBJECT + ")" + OBJECT, true);
    }
  }
}
