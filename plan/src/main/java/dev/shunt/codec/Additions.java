package dev.shunt.codec;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import dev.shunt.value.Since;

/** Leaves out an empty component that was added {@link Since} some level, so that an older release can read the rest. */
final class Additions extends NopAnnotationIntrospector {
    @Override
    public JsonInclude.Value findPropertyInclusion(Annotated member) {
        return member instanceof AnnotatedMember && member.hasAnnotation(Since.class)
                ? JsonInclude.Value.construct(JsonInclude.Include.NON_ABSENT, JsonInclude.Include.ALWAYS)
                : JsonInclude.Value.empty();
    }
}
