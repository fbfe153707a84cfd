package dev.shunt.log;

import java.io.IOException;

public interface Work {
    void run() throws IOException;
}
