<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>release</id>
  <formats><format>tar.gz</format></formats>
  <files>
    <file>
      <source>shunt</source>
      <fileMode>0755</fileMode>
    </file>
    <file><source>${project.build.directory}/shunt.jar</source></file>
  </files>
  <fileSets>
    <fileSet>
      <directory>${project.basedir}</directory>
      <outputDirectory>.</outputDirectory>
      <includes>
        <include>*.md</include>
        <include>scripts/toolchain.sh</include>
        <include>deploy/**</include>
        <include>docs/**</include>
        <include>examples/**</include>
        <include>journal/*.md</include>
        <include>journal/bugs/*.md</include>
        <include>journal/results/**</include>
        <include>promises/*.md</include>
        <include>referee/*.md</include>
      </includes>
      <excludes><exclude>deploy/release.xml</exclude><exclude>deploy/Containerfile</exclude><exclude>deploy/compose.yml</exclude></excludes>
    </fileSet>
    <fileSet>
      <directory>${project.build.directory}/lib</directory>
      <outputDirectory>lib</outputDirectory>
      <!-- Only a conversion needs it, so scripts/release puts it beside the archive. -->
      <excludes><exclude>rocksdbjni-*.jar</exclude></excludes>
    </fileSet>
  </fileSets>
</assembly>
