package dev.shunt.planner.mutation;

import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Loads Shunt with the planner's conditions passed through {@link Switches}, and starts a {@link MutationRun} there. So all
 * mutants are one program, which is compiled once and stays warm.
 */
public final class SwitchingLoader extends ClassLoader {
    private static final Path PLANNER = Path.of("plan/target/classes/dev/shunt/planner");
    private static final ClassDesc SWITCHES = ClassDesc.of(Switches.class.getName());
    private static final ClassDesc PREDICATE = ClassDesc.of(Predicate.class.getName());

    private final Map<String, byte[]> switched = new HashMap<>();
    private final List<Mutant> mutants = new ArrayList<>();

    /** @param arguments a pattern for the start of the classes' paths, such as {@code reuse|layout/Pivot}; then those of the run */
    public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
        var loader = new SwitchingLoader();
        try (Stream<Path> files = Files.walk(PLANNER)) {
            for (Path file : files.sorted().toList()) {
                if (PLANNER.relativize(file).toString().matches("(%s).*\\.class".formatted(arguments[0]))) {
                    loader.add(file);
                }
            }
        }
        loader.loadClass(MutationRun.class.getName())
                .getMethod("run", List.class, int.class, int.class)
                .invoke(null, loader.mutants, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
    }

    private void add(Path file) throws IOException {
        String source = PLANNER.relativize(file).toString().replaceFirst("[$.].*", ".java");
        var model = ClassFile.of().parse(file);
        var change = ClassTransform.transformingMethodBodies(CodeTransform.ofStateful(() -> new Switching(source)));
        switched.put(
                model.thisClass().asInternalName().replace('/', '.'),
                ClassFile.of().transformClass(model, change));
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith("dev.shunt.") || name.equals(Mutant.class.getName())) {
            return super.loadClass(name, resolve);
        }
        if (findLoadedClass(name) instanceof Class<?> loaded) {
            return loaded;
        }
        try (InputStream file = getResourceAsStream(name.replace('.', '/') + ".class")) {
            if (file == null) {
                throw new ClassNotFoundException(name);
            }
            byte[] bytes = switched.getOrDefault(name, file.readAllBytes());
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException failure) {
            throw new ClassNotFoundException(name, failure);
        }
    }

    /** A condition is a conditional jump, a call whose boolean is returned, or a method reference that is a predicate. */
    private final class Switching implements CodeTransform {
        private final String file;
        private int line;
        private boolean afterTest;

        Switching(String file) {
            this.file = file;
        }

        @Override
        public void accept(CodeBuilder code, CodeElement element) {
            switch (element) {
                case LineNumber number -> {
                    line = number.line();
                    code.with(element);
                    return;
                }
                case BranchInstruction jump
                when jump.opcode() != Opcode.GOTO -> {
                    Label jumps = code.newLabel();
                    Label known = code.newLabel();
                    code.branch(jump.opcode(), jumps).iconst_0().goto_(known);
                    code.labelBinding(jumps).iconst_1().labelBinding(known);
                    decide(code, CD_boolean, "never jumps", "always jumps").ifne(jump.target());
                }
                case ReturnInstruction _
                when afterTest ->
                    decide(code, CD_boolean, "is false", "is true").with(element);
                case InvokeDynamicInstruction call
                when isPredicateByReference(call) -> decide(code.with(element), PREDICATE, "is false", "is true");
                default -> code.with(element);
            }
            afterTest = element instanceof InvokeInstruction call
                    && call.typeSymbol().returnType().equals(CD_boolean);
        }

        private static boolean isPredicateByReference(InvokeDynamicInstruction call) {
            return call.typeSymbol().returnType().equals(PREDICATE)
                    && call.bootstrapArgs().get(1) instanceof DirectMethodHandleDesc method
                    && !method.methodName().startsWith("lambda$");
        }

        private CodeBuilder decide(CodeBuilder code, ClassDesc type, String ifFalse, String ifTrue) {
            int condition = mutants.size() / 2;
            int place = 1
                    + (int) mutants.stream()
                                    .filter(other ->
                                            other.line() == line && other.file().equals(file))
                                    .count()
                            / 2;
            mutants.add(new Mutant(file, line, place, ifFalse));
            mutants.add(new Mutant(file, line, place, ifTrue));
            return code.loadConstant(condition).invokestatic(SWITCHES, "decide", MethodTypeDesc.of(type, type, CD_int));
        }
    }
}
