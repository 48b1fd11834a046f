<configuration>
  <appender name="json" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder class="ch.qos.logback.classic.encoder.JsonEncoder">
      <withSequenceNumber>false</withSequenceNumber>
      <withNanoseconds>false</withNanoseconds>
      <withContext>false</withContext>
      <withMDC>false</withMDC>
      <withMessage>false</withMessage>
      <withArguments>false</withArguments>
      <withFormattedMessage>true</withFormattedMessage>
    </encoder>
  </appender>
  <!-- A full pipe or a slow disk must lose lines, and never hold up a renewal. -->
  <appender name="queue" class="ch.qos.logback.classic.AsyncAppender">
    <appender-ref ref="json"/>
    <queueSize>4096</queueSize>
    <neverBlock>true</neverBlock>
  </appender>
  <logger name="io.fenceline" level="${FENCELINE_LOG_LEVEL:-INFO}"/>
  <!-- It reports a dead peer several times a second; io.fenceline.raft says what matters. -->
  <logger name="com.alipay" level="OFF"/>
  <root level="WARN">
    <appender-ref ref="queue"/>
  </root>
</configuration>
