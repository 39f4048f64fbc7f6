package io.steadytail.server.observe;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.prometheus.metrics.exporter.common.PrometheusHttpExchange;
import io.prometheus.metrics.exporter.common.PrometheusHttpRequest;
import io.prometheus.metrics.exporter.common.PrometheusHttpResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.util.Collections;
import java.util.Enumeration;
import java.util.Objects;
import tools.jackson.databind.json.JsonMapper;

/** One HTTP request, and its answer as a handler puts it together. */
final class Exchange
    implements PrometheusHttpExchange, PrometheusHttpRequest, PrometheusHttpResponse {
  static final String TEXT = "text/plain; charset=utf-8";

  private final HttpRequest request;
  private final HttpHeaders headers = new DefaultHttpHeaders();
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();
  private int status;

  Exchange(HttpRequest request) {
    this.request = request;
  }

  /** Such as {@code GET /health}. A malformed request has none that anybody serves. */
  static String routeOf(HttpRequest request) {
    try {
      return request.decoderResult().isSuccess() ? request.method() + " " + pathOf(request) : "";
    } catch (IllegalArgumentException _) {
      return "";
    }
  }

  private static String pathOf(HttpRequest request) {
    return Objects.toString(URI.create(request.uri()).getPath(), "");
  }

  String route() {
    return routeOf(request);
  }

  void send(int status, String type, String text) {
    headers.set("Content-Type", type);
    headers.set("Cache-Control", "no-store");
    headers.set("X-Content-Type-Options", "nosniff");
    this.status = status;
    body.reset();
    body.writeBytes(text.getBytes(UTF_8));
  }

  void sendJson(Object value) {
    send(200, "application/json", JsonMapper.shared().writeValueAsString(value));
  }

  FullHttpResponse answer() {
    var answer =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(status),
            Unpooled.wrappedBuffer(body.toByteArray()));
    answer.headers().set(headers).set("Content-Length", body.size()).set("Connection", "close");
    return answer;
  }

  @Override
  public String getMethod() {
    return request.method().name();
  }

  @Override
  public String getRequestPath() {
    return pathOf(request);
  }

  @Override
  public String getQueryString() {
    return Objects.toString(URI.create(request.uri()).getRawQuery(), "");
  }

  @Override
  public Enumeration<String> getHeaders(String name) {
    return Collections.enumeration(request.headers().getAll(name));
  }

  @Override
  public void setHeader(String name, String value) {
    headers.set(name, value);
  }

  @Override
  public OutputStream sendHeadersAndGetBody(int status, int length) {
    this.status = status;
    return body;
  }

  @Override
  public PrometheusHttpRequest getRequest() {
    return this;
  }

  @Override
  public PrometheusHttpResponse getResponse() {
    return this;
  }

  @Override
  public void handleException(IOException failure) throws IOException {
    throw failure;
  }

  @Override
  public void handleException(RuntimeException failure) {
    throw failure;
  }

  @Override
  public void close() {}
}
