package dev.shunt.log;

import java.io.IOException;

interface Work {
    void run() throws IOException;
}
