package dev.shunt.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import dev.shunt.value.RowCodec;
import dev.shunt.value.SharedValues;
import java.io.IOException;

/** Sends components of type {@code Object}, and containers of it, through {@link RowCodec}, which keeps the class. */
final class SqlValues extends NopAnnotationIntrospector {
    private static final JsonSerializer<Object> WRITER = new JsonSerializer<>() {
        @Override
        public void serialize(Object value, JsonGenerator output, SerializerProvider provider) throws IOException {
            output.writeBinary(RowCodec.encode(new Object[] {value}));
        }
    };
    private static final JsonDeserializer<Object> READER = new JsonDeserializer<>() {
        @Override
        public Object deserialize(JsonParser input, DeserializationContext context) throws IOException {
            return SharedValues.share(RowCodec.decode(input.getBinaryValue())[0]);
        }
    };

    @Override
    public Object findSerializer(Annotated member) {
        return isValue(member) ? WRITER : null;
    }

    @Override
    public Object findDeserializer(Annotated member) {
        return isValue(member) ? READER : null;
    }

    @Override
    public Object findContentSerializer(Annotated member) {
        return holdsValues(member) ? WRITER : null;
    }

    @Override
    public Object findContentDeserializer(Annotated member) {
        return holdsValues(member) ? READER : null;
    }

    private static boolean isValue(Annotated member) {
        return member instanceof AnnotatedMember && member.getType().isJavaLangObject();
    }

    private static boolean holdsValues(Annotated member) {
        JavaType content = member instanceof AnnotatedMember ? member.getType().getContentType() : null;
        return content != null
                && content.isJavaLangObject()
                && !member.getType().isMapLikeType();
    }
}
