package dev.shunt.referee;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs other programs. Output goes through files, as a daemon left running would hold a pipe open. */
final class Shell {
    record Result(int exit, String out, String err) {}

    private static final int LIMIT_MINUTES = 60;

    static Result run(List<String> command) throws IOException, InterruptedException {
        Path out = Files.createTempFile("referee", ".out");
        Path err = Files.createTempFile("referee", ".err");
        try {
            var process = new ProcessBuilder(command)
                    .redirectOutput(out.toFile())
                    .redirectError(err.toFile())
                    .start();
            process.getOutputStream().close();
            if (!process.waitFor(LIMIT_MINUTES, TimeUnit.MINUTES)) {
                process.destroyForcibly();
                throw new IOException(command + " ran for over " + LIMIT_MINUTES + " minutes");
            }
            return new Result(process.exitValue(), Files.readString(out), Files.readString(err));
        } finally {
            Files.delete(out);
            Files.delete(err);
        }
    }

    static String require(List<String> command) throws IOException, InterruptedException {
        Result result = run(command);
        if (result.exit != 0) {
            throw new IOException(
                    String.join(" ", command) + " exited " + result.exit + ": " + result.err + result.out);
        }
        return result.out;
    }
}
