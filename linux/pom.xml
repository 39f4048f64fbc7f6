<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.steadytail</groupId>
    <artifactId>steadytail</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>steadytail-linux</artifactId>
  <description>The system calls that Netty lacks.</description>

  <!-- For Java 21, but not by its release, which would hide java.lang.foreign. examples/check checks the calls. -->
  <properties>
    <maven.compiler.release/>
    <maven.compiler.source>21</maven.compiler.source>
    <maven.compiler.target>21</maven.compiler.target>
    <javac.lint>-Xlint:-options</javac.lint>
  </properties>
</project>
