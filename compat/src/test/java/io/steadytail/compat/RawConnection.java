package io.steadytail.compat;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;

/** Sends bytes, and returns replies exactly as they came. */
final class RawConnection implements Closeable {
  private final Socket socket;
  private final InputStream in;

  RawConnection(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(60_000);
    socket.setTcpNoDelay(true);
    in = new BufferedInputStream(socket.getInputStream());
  }

  void send(String bytes) throws IOException {
    socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
  }

  String call(String line) throws IOException {
    send(line + "\r\n");
    return reply();
  }

  String reply() throws IOException {
    var reply = new StringBuilder();
    while (reply.isEmpty() || reply.charAt(reply.length() - 1) != '\n') {
      int next = in.read();
      if (next < 0) {
        throw new EOFException("after " + reply);
      }
      reply.append((char) next);
    }
    char type = reply.charAt(0);
    if ("$=*%~>".indexOf(type) >= 0) {
      int size = Integer.parseInt(reply.substring(1).strip());
      if (type == '$' || type == '=') {
        reply.append(new String(in.readNBytes(size < 0 ? 0 : size + 2), ISO_8859_1));
      } else {
        for (int left = type == '%' ? 2 * size : size; left > 0; left--) {
          reply.append(reply());
        }
      }
    }
    return reply.toString();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
