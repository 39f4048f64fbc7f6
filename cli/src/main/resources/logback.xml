<configuration>
  <statusListener class="ch.qos.logback.core.status.NopStatusListener"/>
  <shutdownHook/>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level [%thread] %logger{0}: %replace(%msg){'\p{Cntrl}', ' '}%n</pattern>
    </encoder>
  </appender>
  <!-- Loops log too, and must not wait for a disk or a pipe. -->
  <appender name="queued" class="ch.qos.logback.classic.AsyncAppender">
    <queueSize>4096</queueSize>
    <neverBlock>true</neverBlock>
    <appender-ref ref="stderr"/>
  </appender>
  <logger name="io.netty" level="WARN"/>
  <logger name="io.microraft" level="${STEADYTAIL_RAFT_LOG:-ERROR}"/>
  <root level="${STEADYTAIL_LOG:-${steadytail.log:-INFO}}">
    <appender-ref ref="queued"/>
  </root>
</configuration>
